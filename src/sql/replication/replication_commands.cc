#include "sql/replication/replication_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/workspace.h"
#include "sql/replication/change_stream.h"
#include "sql/replication/slot_creation.h"
#include "sql/settings/parameters.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"
#include "txn/outcomes/recording.h"

namespace spillway::sql {

// These commands have a small grammar of their own, in which 0/1A is one word.
class ReplicationCommands::Words {
 public:
  using Options = std::map<std::string, std::string>;

  explicit Words(std::string_view text) : rest_(text) {}

  bool take(std::string_view lower_case_word) {
    if (!equals_ignoring_case(peek(), lower_case_word)) return false;
    rest_.remove_prefix(lower_case_word.size());
    return true;
  }

  void expect(std::string_view lower_case_word) { require(take(lower_case_word)); }
  void expect_end() {
    take(";");
    require(peek().empty());
  }

  // Also a string.
  std::string name() {
    const std::string word(peek());
    require(!word.empty() && punctuation.find(word.front()) == std::string_view::npos);
    rest_.remove_prefix(word.size());
    if (!is_quote(word.front())) return absl::AsciiStrToLower(word);
    return absl::StrReplaceAll(word.substr(1, word.size() - 2),
                               {{std::string(2, word.front()), std::string(1, word.front())}});
  }

  FeedPosition position() {
    uint32_t high = 0;
    uint32_t low = 0;
    require(RE2::FullMatch(name(), "([0-9a-f]{1,8})/([0-9a-f]{1,8})", RE2::Hex(&high), RE2::Hex(&low)));
    return FeedPosition{uint64_t{high} << 32 | low};
  }

  // (name value, name), or nothing at all.
  Options options() {
    Options options;
    if (!take("(")) return options;
    do {
      check_for_interrupts();
      std::string& value = options[name()];
      value = peek() == "," || peek() == ")" ? "true" : name();
    } while (take(","));
    expect(")");
    return options;
  }

 private:
  static constexpr std::string_view punctuation = "(),;";

  static bool is_quote(char letter) { return letter == '"' || letter == '\''; }
  static void require(bool is_well_formed) {
    if (!is_well_formed) fail(sqlstate::syntax_error, "syntax error in a replication command");
  }

  // Empty at the end.
  std::string_view peek() {
    rest_.remove_prefix(std::min(rest_.size(), rest_.find_first_not_of(" \t\r\n")));
    if (rest_.empty() || punctuation.find(rest_.front()) != std::string_view::npos) return rest_.substr(0, 1);
    if (!is_quote(rest_.front())) return rest_.substr(0, rest_.find_first_of(" \t\r\n(),;'\""));
    size_t end = 0;
    while (end < rest_.size() && rest_[end] == rest_.front()) {
      end = rest_.find(rest_.front(), end + 1);
      require(end++ != std::string_view::npos);
    }
    return rest_.substr(0, end);
  }

  std::string_view rest_;
};

namespace {

bool is_turned_on(const std::map<std::string, std::string>& options, const std::string& name) {
  const auto option = options.find(name);
  const std::string value = option == options.end() ? "off" : absl::AsciiStrToLower(option->second);
  if (value == "true" || value == "on" || value == "1") return true;
  if (value == "false" || value == "off" || value == "0") return false;
  fail(sqlstate::syntax_error, "{} requires a Boolean value", name);
}

}  // namespace

bool ReplicationCommands::try_run(std::string_view text) {
  struct Known {
    std::string_view word;
    std::string_view tag;
    void (ReplicationCommands::*run)(Words&);
  };
  static constexpr auto commands = std::to_array<Known>(
      {{"identify_system", "IDENTIFY_SYSTEM", &ReplicationCommands::identify_system},
       {"create_replication_slot", "CREATE_REPLICATION_SLOT", &ReplicationCommands::create},
       {"drop_replication_slot", "DROP_REPLICATION_SLOT", &ReplicationCommands::drop},
       {"start_replication", "START_REPLICATION", &ReplicationCommands::start}});

  Words words(text);
  const auto command =
      std::ranges::find_if(commands, [&](const Known& known) { return words.take(known.word); });
  if (command == commands.end()) return false;
  check_utf8(text);
  session_.begin_statement(text);
  session_.catalog.refresh();
  if (session_.block.has_failed())
    fail(sqlstate::in_failed_sql_transaction,
         "current transaction is aborted, commands ignored until end of transaction block");
  require_right_to_replicate(session_);
  (this->*command->run)(words);
  const auto refusal = MemoryRefusal::forbidden();
  if (!exports_snapshot_) session_.block.commit_if_implicit();
  session_.client.complete({command->tag});
  return true;
}

void ReplicationCommands::end_export() {
  if (std::exchange(exports_snapshot_, false)) session_.block.rollback();
}

void ReplicationCommands::answer(const std::vector<ResultColumn>& columns, const std::vector<Value>& row) {
  session_.client.describe(columns);
  session_.client.row(row);
}

void ReplicationCommands::identify_system(Words& words) {
  words.expect_end();
  session_.workspace.replication_slots().prepare_start();
  const std::string position = to_string(feed_position_of(session_.catalog.catalog().database()));
  answer({{"systemid", TypeId::text},
          {"timeline", TypeId::int4},
          {"xlogpos", TypeId::text},
          {"dbname", TypeId::text}},
         {Value::of_bytes("0"), Value::of_integer(1), Value::of_bytes(position),
          Value::of_bytes(session_.settings.database())});
}

void ReplicationCommands::create(Words& words) {
  const std::string name = words.name();
  const bool is_temporary = words.take("temporary");
  reject(words.take("physical"), "physical replication");
  words.expect("logical");
  const std::string plugin = words.name();
  Words::Options options = words.options();
  // The older spellings.
  if (words.take("export_snapshot")) options["snapshot"] = "export";
  if (words.take("noexport_snapshot")) options["snapshot"] = "nothing";
  if (words.take("use_snapshot")) options["snapshot"] = "use";
  if (words.take("two_phase")) options["two_phase"] = "true";
  words.expect_end();
  const std::string snapshot = options.try_emplace("snapshot", "export").first->second;
  options.try_emplace("two_phase", "false");
  reject(is_turned_on(options, "two_phase"), "two-phase decoding");
  if (options.size() > 2 || (snapshot != "export" && snapshot != "use" && snapshot != "nothing"))
    fail(sqlstate::invalid_parameter_value, "unrecognized option of CREATE_REPLICATION_SLOT");

  TransactionBlock& block = session_.block;
  if (snapshot == "export") block.forbid_block("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export')");
  if (snapshot == "use" &&
      (!block.is_explicit() || block.options().isolation != Isolation::snapshot || block.is_under_way()))
    fail(sqlstate::active_sql_transaction, "SNAPSHOT 'use' must come first in a REPEATABLE READ transaction");

  const SlotStart start = create_slot(session_, name, plugin, is_temporary ? claim_ : nullptr);
  block.note_query();
  Value exported = Value::null();
  if (snapshot == "export") {
    const Snapshot rows = or_fail(start.view->export_snapshot());
    exported = Value::of_bytes(
        block.exported_snapshots()
            .emplace_front(session_.workspace.exported_snapshots(),
                           ExportedSnapshots::Entry{rows, session_.search_path().database(),
                                                    session_.catalog.schemas_of(rows, nullptr)},
                           session_.random_bits())
            .name());
    exports_snapshot_ = true;
  }
  const std::string position = to_string(start.position);
  answer({{"slot_name", TypeId::text},
          {"consistent_point", TypeId::text},
          {"snapshot_name", TypeId::text},
          {"output_plugin", TypeId::text}},
         {Value::of_bytes(name), Value::of_bytes(position), exported, Value::of_bytes(plugin)});
}

void ReplicationCommands::drop(Words& words) {
  const std::string name = words.name();
  const bool waits = words.take("wait");
  words.expect_end();
  or_fail(txn::record_outcome_now(session_.transaction));
  while (true) {
    try {
      return session_.workspace.replication_slots().drop(name, session_.backend_id());
    } catch (const SqlError& error) {
      if (!waits || error.state != sqlstate::object_in_use) throw;
    }
    or_fail(io::sleep_for(std::chrono::milliseconds(20)));
    check_for_interrupts();
  }
}

void ReplicationCommands::start(Words& words) {
  reject(!words.take("slot"), "physical replication");
  const std::string slot = words.name();
  reject(!words.take("logical"), "physical replication");
  const FeedPosition position = words.position();
  Words::Options options = words.options();
  words.expect_end();
  session_.block.forbid_block("START_REPLICATION");

  for (const auto& [option, value] : options) {
    if (option == "proto_version" || option == "publication_names" || option == "binary") continue;
    // The first only allows a transaction to come before its commit.
    const bool is_met = option == "streaming" || option == "messages";
    if ((!is_met && option != "two_phase") || (is_turned_on(options, option) && !is_met))
      unsupported(fmt::format("the option {} of pgoutput", option));
  }
  const std::string& version = options["proto_version"];
  reject(version != "1" && version != "2" && version != "3", "a proto_version other than 1, 2 or 3");
  std::vector<std::string> publications = list_setting(options["publication_names"]);
  if (publications.empty()) fail(sqlstate::invalid_parameter_value, "publication_names parameter missing");
  stream_changes(
      session_, slot, position, std::move(publications),
      {.in_binary = is_turned_on(options, "binary"), .has_messages = is_turned_on(options, "messages")});
  session_.client.complete({"COPY", 0});
}

}  // namespace spillway::sql
