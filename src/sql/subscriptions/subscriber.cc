#include "sql/subscriptions/subscriber.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "sql/parser/identifiers.h"
#include "sql/subscriptions/failures.h"
#include "sql/subscriptions/first_copy.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration pause_after_fault = 250ms;
constexpr io::Duration pause_after_error = 2s;
constexpr io::Duration patience_with_stream = 20ms;
constexpr io::Duration time_between_confirmations = 250ms;  // While it is behind.
// Without changes, a commit stores only a position. It also tells whether the subscription is being changed.
constexpr io::Duration time_between_idle_commits = 50ms;

struct StreamMessage {
  static StreamMessage read(Bytes bytes) {
    Decoder in(bytes);
    const char kind = in.get<char>();
    if (kind == 'w') in.get<uint64_t>();  // Where its data begins.
    StreamMessage message{SourcePosition{get_big_endian<uint64_t>(in)}, get_big_endian<int64_t>(in)};
    if (!in.ok() || (kind != 'w' && kind != 'k'))
      fail(sqlstate::protocol_violation, "the publisher has sent a malformed message");
    if (kind == 'w') message.change = in.rest();
    return message;
  }

  bool is_commit() const { return change && change->starts_with('C'); }

  SourcePosition end;
  int64_t sent_at;
  std::optional<Bytes> change;  // A keepalive has none.
};

// Where the last message that commits ends. Zero if there is none.
size_t end_of_last_commit(Bytes messages) {
  size_t end = 0;
  for (Decoder in(messages); !in.at_end();) {
    if (StreamMessage::read(in.get_sized()).is_commit()) end = messages.size() - in.rest().size();
  }
  return end;
}

std::string start_command(const Subscription& subscription, SourcePosition start) {
  // The replication commands have no escape strings.
  const auto quoted = [](const std::string& text, const std::string& mark) {
    return mark + absl::StrReplaceAll(text, {{mark, mark + mark}}) + mark;
  };
  std::vector<std::string> names;
  for (const std::string& name : subscription.publications) names.push_back(quoted(name, "\""));
  return fmt::format("START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {})",
                     quoted(subscription.slot, "\""), to_string(start),
                     quoted(fmt::format("{}", fmt::join(names, ",")), "'"));
}

}  // namespace

void Subscriber::run() {
  show([](SubscriptionProgress& progress) { progress.error = progress.detail = {}; });
  while (const std::shared_ptr<const Subscription> subscription = present_definition()) {
    const Failure failure = failure_of([&] { attempt(*subscription); });
    if (io::is_cancelled()) return;
    if (!failure || note_failure(*subscription, *failure)) continue;
    if (!is_fault(*failure) && subscription->disables_on_error &&
        !failure_of([&] { disable(*subscription); }))
      return;
    if (!io::sleep_for(is_fault(*failure) ? pause_after_fault : pause_after_error).ok()) return;
  }
}

std::shared_ptr<const Subscription> Subscriber::present_definition() const {
  auto subscription = std::static_pointer_cast<const Subscription>(engine_.catalog().current()->object(id_));
  return subscription && subscription->revision == revision_ ? subscription : nullptr;
}

void Subscriber::attempt(const Subscription& subscription) {
  has_new_culprit_ = false;
  ReplicaSession session(engine_, subscription);
  show([&](SubscriptionProgress& progress) { progress.backend_id = session.state().backend_id(); });
  const absl::Cleanup hide = [&] {
    show([](SubscriptionProgress& progress) {
      progress.backend_id = 0;
      progress.is_streaming = false;
    });
  };
  session.require_undisturbed();
  session.confirm();  // It calls out only for a definition that is durable.
  const auto lacks_copy = [](const SubscribedTable& table) {
    return table.state != SubscribedTable::State::copied;
  };
  if (std::ranges::none_of(subscription.tables, lacks_copy)) return follow(subscription, session);
  copy_tables(engine_, subscription, session);
}

SourcePosition Subscriber::find_start(const Subscription& subscription, ReplicaSession& session,
                                      Publisher& publisher) {
  const auto slot =
      publisher.query("SELECT confirmed_flush_lsn FROM pg_catalog.pg_replication_slots WHERE slot_name = " +
                      quote_literal(subscription.slot));
  if (slot.empty()) fail(sqlstate::undefined_object, R"(the publisher has no slot "{}")", subscription.slot);
  const SourcePosition of_slot = parse_source_position(field_of(slot, 0));
  const SourcePosition end_of_log = publisher.position();

  session.begin();
  SourcePosition start = read_applied_position(session.state().transaction, id_);
  if (start == SourcePosition{}) start = of_slot;  // Somebody else has made it.
  session.commit(start);
  session.confirm();
  if (of_slot > start) {  // SU1. The publisher would begin there without a word.
    fail(sqlstate::object_not_in_prerequisite_state,
         "the slot has gone on to {}, so the changes since {} are lost; subscribe anew", to_string(of_slot),
         to_string(start));
  }
  if (end_of_log < start) {
    fail(sqlstate::object_not_in_prerequisite_state,
         "the publisher's log ends at {}, so it has lost changes that were applied up to {}",
         to_string(end_of_log), to_string(start));
  }
  return start;
}

void Subscriber::follow(const Subscription& subscription, ReplicaSession& session) {
  Publisher publisher(subscription, Publisher::Purpose::replication);
  confirmed_ = find_start(subscription, session, publisher);
  publisher.query(start_command(subscription, confirmed_));
  show([&](SubscriptionProgress& progress) {
    progress.is_streaming = true;
    progress.applied = confirmed_;
    if (culprit_ < confirmed_) progress.error = progress.detail = {};
  });
  std::string messages;
  Applier applier(session, subscription, confirmed_);
  StreamReceiver receiver(engine_.workspace().workers(), publisher, confirmed_);
  try {
    // Ends with an error, also when the task is cancelled.
    for (io::Instant committed_at = io::now();;) {
      messages = receiver.take(patience_with_stream);
      io::yield();  // So that the next ones are received meanwhile.
      const SourcePosition before = applier.committed();
      apply(messages, applier, session, receiver);
      if (applier.committed() != before) committed_at = io::now();
      if (applier.is_amid_transaction()) continue;
      if (io::now() >= committed_at + time_between_idle_commits) {
        applier.reached() != applier.committed() ? applier.commit() : session.require_undisturbed();
        committed_at = io::now();
      }
      if (!receiver.has_more()) confirm(applier, session, receiver);
    }
  } catch (SqlError& error) {
    if (applier.culprit() == SourcePosition{} || is_fault(error)) throw;
    has_new_culprit_ = applier.culprit() > culprit_;
    culprit_ = applier.culprit();
    error.context = fmt::format(R"(at the transaction {} in table "{}")", to_string(culprit_),
                                applier.table_of_culprit());
    throw;
  }
}

void Subscriber::apply(Bytes messages, Applier& applier, ReplicaSession& session, StreamReceiver& receiver) {
  if (messages.empty()) return;
  const size_t last_commit = end_of_last_commit(messages);
  StreamMessage message{};
  bool has_committed = false;
  for (Decoder in(messages); !in.at_end();) {
    message = StreamMessage::read(in.get_sized());
    message.change ? applier.take(*message.change) : applier.note_sent(message.end);
    if (!message.is_commit()) continue;
    const bool is_last = messages.size() - in.rest().size() == last_commit;
    if (!is_last && applier.committed() > culprit_) continue;
    if (io::now() >= confirmed_at_ + time_between_confirmations) {
      applier.flush();
      confirm(applier, session, receiver);  // The commit before has had time to become durable.
    }
    applier.commit();
    has_committed = true;
  }
  applier.flush();
  const int64_t now = session.state().clock_timestamp();
  show([&](SubscriptionProgress& progress) {
    progress.received = std::max({progress.received, message.end, applier.reached()});
    progress.sent_at = message.sent_at;
    progress.received_at = now;
    if (!applier.is_amid_transaction() || has_committed)
      progress.lag_micros = has_committed ? std::max<int64_t>(now - applier.source_time(), 0) : 0;
  });
}

void Subscriber::confirm(const Applier& applier, ReplicaSession& session, StreamReceiver& receiver) {
  if (applier.committed() == confirmed_) return;
  session.confirm();
  confirmed_ = applier.committed();
  confirmed_at_ = io::now();
  receiver.acknowledge(confirmed_);  // SU1.
  if (confirmed_ > culprit_) last_error_.clear();
  show([&](SubscriptionProgress& progress) {
    progress.applied = confirmed_;
    progress.applied_at = session.state().clock_timestamp();
    if (confirmed_ > culprit_) progress.error = progress.detail = {};
  });
}

bool Subscriber::note_failure(const Subscription& subscription, const SqlError& error) {
  if (has_new_culprit_) return true;
  if (error.state == sqlstate::serialization_failure || error.state == sqlstate::deadlock_detected)
    return false;
  const bool has_place = error.context.starts_with("at the") || error.context.starts_with("in the");
  const std::string text = fmt::format("{}{}", has_place ? error.context + ": " : "", error.message);
  if (std::exchange(last_error_, text) != text)
    spdlog::warn(R"(subscription "{}" has stopped, {})", subscription.name, text);
  show([&](SubscriptionProgress& progress) {
    progress.error = text;
    progress.detail = error.detail;
    progress.copied_rows_at_error =
        is_fault(error) ? 0 : 2 * progress.copied_rows;  // The streams do not keep their pace.
  });
  return false;
}

void Subscriber::disable(const Subscription& subscription) {
  ReplicaSession session(engine_, subscription);
  session.begin();
  session.commit([](Subscription& changed) {
    changed.is_enabled = false;
    ++changed.revision;
  });
}

void Subscriber::show(absl::FunctionRef<void(SubscriptionProgress&)> change) const {
  engine_.workspace().subscriptions().update(id_, change);
}

}  // namespace spillway::sql
