#include "sql/executor/cursors.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/plan.h"

namespace spillway::sql {
namespace {

constexpr size_t max_cursors = 1000;

}  // namespace

std::vector<Cursors::Open>::const_iterator Cursors::named(std::string_view name) const {
  return std::ranges::find_if(
      open_, [&](const Open& cursor) { return cursor.mark > hidden_ && cursor.name == name; });
}

Run* Cursors::find(std::string_view name) const {
  const auto found = named(name);
  return found == open_.end() ? nullptr : found->run.get();
}

Run& Cursors::get(std::string_view name) const {
  Run* run = find(name);
  if (run == nullptr) fail(sqlstate::invalid_cursor_name, R"(cursor "{}" does not exist)", name);
  return *run;
}

void Cursors::add(std::string_view name, std::unique_ptr<Run> run) {
  if (columns_of(name) != nullptr) fail(sqlstate::duplicate_cursor, R"(cursor "{}" already exists)", name);
  if (open_.size() == max_cursors) fail(sqlstate::program_limit_exceeded, "too many open cursors");
  open_.push_back({std::string(name), Mark{++declared_}, std::move(run)});
}

void Cursors::add(std::string_view name, std::shared_ptr<HeldCursor> held, ResultColumns columns) {
  add(name, std::unique_ptr<Run>());
  open_.back().held = std::move(held);
  open_.back().held_columns = std::move(columns);
  note_use(name);
}

void Cursors::note_use(std::string_view name) const {
  if (const auto found = named(name); found != open_.end() && found->held)
    has_unanswered_ = found->is_unanswered = true;
}

void Cursors::note_answer() {
  if (!std::exchange(has_unanswered_, false)) return;
  for (Open& cursor : open_) cursor.is_unanswered = false;
}

void Cursors::close_unanswered() {
  std::erase_if(open_, [](const Open& cursor) { return cursor.is_unanswered || cursor.is_of_loop; });
  has_unanswered_ = false;
}

HeldCursor* Cursors::find_held(std::string_view name) const {
  note_use(name);
  const auto found = named(name);
  return found == open_.end() ? nullptr : found->held.get();
}

const ResultColumns* Cursors::columns_of(std::string_view name) const {
  const auto found = named(name);
  return found == open_.end() ? nullptr : found->held ? &found->held_columns : &found->run->columns();
}

Completion Cursors::while_fetching(std::string_view name, absl::FunctionRef<Completion()> fetch) {
  fetching_.push_back(name);
  const absl::Cleanup done = [&] {
    fetching_.pop_back();
    note_use(name);  // Its first rows may have been answered meanwhile.
  };
  return fetch();
}

void Cursors::close(std::string_view name) {
  if (std::ranges::count(fetching_, name) > 0)
    fail(SqlState{"24000"}, R"(cannot drop active portal "{}")", name);
  const auto found = named(name);
  if (found == open_.end()) fail(sqlstate::invalid_cursor_name, R"(cursor "{}" does not exist)", name);
  open_.erase(found);
}

void Cursors::roll_back_to(Mark mark) {
  std::erase_if(open_, [&](const Open& cursor) { return cursor.mark > mark && !cursor.is_of_loop; });
}

void Cursors::end_loops_after(Mark mark) {
  std::erase_if(open_, [&](const Open& cursor) { return cursor.mark > mark && cursor.is_of_loop; });
}

bool Cursors::any_reads(TreeId table) const {
  return std::ranges::any_of(open_,
                             [&](const Open& cursor) { return cursor.run && cursor.run->reads(table); });
}

}  // namespace spillway::sql
