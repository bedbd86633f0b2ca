#include "txn/testing/story.h"

namespace spillway::txn {

uint64_t seed_count(uint64_t usual) {
  const char* asked = std::getenv("SPILLWAY_SEEDS");
  return asked == nullptr ? usual : std::stoull(asked);
}

std::string key_of(uint64_t number) { return fmt::format("{:08}", number); }

Rows numbered_rows(uint64_t first, uint64_t count, size_t value_bytes) {
  Rows rows;
  for (uint64_t number = first; number < first + count; ++number) {
    rows[key_of(number)] = fmt::format("{:.<{}}", number, value_bytes);
  }
  return rows;
}

Result<Rows> read_all(Result<Cursor> cursor) {
  RETURN_IF_ERROR(cursor.status());
  Rows rows;
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->next());
    if (!has_row) return rows;
    CHECK(rows.emplace(cursor->key(), cursor->value()).second);
  }
}

Client& Client::start(Isolation isolation) {
  CHECK_OK(begin({.isolation = isolation}));
  return *this;
}

std::optional<std::string> Client::value(Bytes key, TreeId tree) {
  std::string value;
  return must(get(tree, key, value)) ? std::optional(value) : std::nullopt;
}

Rows Client::rows(TreeId tree) { return must(read_all(scan(tree))); }

Status Client::put_all(const Rows& rows, TreeId tree) {
  for (const auto& [key, value] : rows) RETURN_IF_ERROR(put(tree, key, value));
  return {};
}

void Story::tell(const TestOptions& options, absl::FunctionRef<void()> story) {
  simulation_.run([&] {
    database_.emplace(machine(), options);
    others_.emplace(machine());
    story();
    others_.reset();
    EXPECT_OK((*database_)->verify());
    database_.reset();
  });
}

void Story::meanwhile(io::TaskFunction work) {
  others_->spawn(std::move(work), io::StackSize::large);
  let_others_run();
}

void Story::let_others_run() { CHECK_OK(io::sleep_for(std::chrono::milliseconds(500))); }

void Story::commit_rows(const Rows& rows, TreeId tree) {
  Client writer = client();
  CHECK_OK(writer.start().put_all(rows, tree));
  CHECK_OK(writer.commit());
}

TreeId Story::commit_new_tree() {
  Client creator = client();
  const TreeId tree = must(creator.start().create_tree());
  CHECK_OK(creator.commit());
  return tree;
}

}  // namespace spillway::txn
