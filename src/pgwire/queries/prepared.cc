#include "pgwire/queries/prepared.h"

#include <algorithm>

#include "base/preload.h"
#include "base/units.h"

namespace spillway::pgwire {

size_t Prepared::names_with_memory_waiver() const {
  size_t count = 0;
  for (const auto& [name, statement] : statements_) count += statement->has_memory_waiver() ? 1 : 0;
  for (const auto& [name, portal] : portals_) count += portal->portal.has_memory_waiver() ? 1 : 0;
  return count;
}

void Prepared::preload() const {
  for (const auto [entry, statement] : recent_places_) {
    if (entry == nullptr) break;
    spillway::preload(entry, sizeof(decltype(statements_)::value_type));
    spillway::preload(statement, cache_line_bytes / 2);
  }
  if (has_used_unnamed_portal_) unnamed_portal_->portal.preload();
}

const std::shared_ptr<sql::Statement>* Prepared::statement(std::string_view name) const {
  const auto found = statements_.find(name);
  if (found == statements_.end()) return nullptr;
  if (std::ranges::find(recent_places_, &*found, &Place::entry) == recent_places_.end()) {
    recent_places_[places_noted_++ % recent_places_.size()] = {&*found, found->second.get()};
  }
  return &found->second;
}

const sql::StatementDefinition* Prepared::definition(std::string_view name) const {
  const auto* const found = named().find(name);
  return found == nullptr ? nullptr : found->get();
}

const std::shared_ptr<const sql::StatementDefinition>& Prepared::unnamed() {
  constexpr size_t longest_text_bytes = 64 * KiB;
  if (std::exchange(has_new_unnamed_, false)) {
    const auto found = statements_.find(std::string_view());
    if (found != statements_.end() && found->second->text().size() <= longest_text_bytes)
      unnamed_ = found->second->definition();
  }
  return unnamed_;
}

void Prepared::cache(std::string_view name, std::shared_ptr<sql::Statement> statement) {
  ++version_;
  statements_.insert_or_assign(std::string(name), std::move(statement));
}

void Prepared::add_statement(std::string_view name, std::shared_ptr<sql::Statement> statement) {
  if (!name.empty()) {
    closings_.push_back({std::string(name), /*was_known=*/false});
    profiles_.change(
        [&](sql::SessionProfile& next) { next.parsed.set(sql::SharedName(name), statement->definition()); });
  }
  has_new_unnamed_ |= name.empty();
  cache(name, std::move(statement));
}

bool Prepared::remove(std::string_view name) {
  ++version_;
  const bool was_cached = statements_.erase(name) > 0;
  if (name.empty()) {
    unnamed_.reset();
    return was_cached;
  }
  std::erase(unannounced_, name);
  std::erase_if(skipped_parses_, [&](const std::string& body) { return body.c_str() == name; });
  if (!named().contains(name)) return false;
  profiles_.change([&](sql::SessionProfile& next) { next.parsed.erase(name); });
  return true;
}

void Prepared::close_statement(std::string_view name) {
  const bool was_known = remove(name);
  // A Close is never refused, so one of a name that no refusal can bring back must take no memory.
  if (was_known || profiles_.answered().parsed.contains(name))
    closings_.push_back({std::string(name), was_known});
}

bool Prepared::deallocate(std::string_view name) {
  const bool was_cached = statements_.contains(name) || skipped_parse(name);
  return remove(name) || was_cached;
}

void Prepared::deallocate_all() {
  ++version_;
  unannounced_.clear();
  skipped_parses_.clear();
  absl::erase_if(statements_, [](const auto& entry) { return !entry.first.empty(); });
  if (!named().empty()) profiles_.change([](sql::SessionProfile& next) { next.parsed = {}; });
}

void Prepared::note_replies_sent(Mark mark) {
  const size_t count = static_cast<size_t>(mark) - settled_closings_;
  settled_closings_ += count;
  closings_.erase(closings_.begin(), closings_.begin() + static_cast<ptrdiff_t>(count));
  if (closings_.empty()) release_if_large(closings_);
}

void Prepared::release_buffers() {
  close_ended_portals();
  if (!has_used_unnamed_portal_) unnamed_portal_.reset();
  closings_.shrink_to_fit();
}

void Prepared::note_refusal() {
  constexpr size_t most_unannounced = 100;  // As many as psycopg remembers.
  if (closed_unheard_.size() > max_names) closed_unheard_.clear();
  for (const auto& [name, was_known] : closings_) {
    if (was_known || named().contains(name)) closed_unheard_.insert(name);
  }
  for (Closing& closing : closings_) {
    if (closed_unheard_.contains(closing.name)) remove(closing.name);
    if (!statements_.contains(closing.name) || std::ranges::count(unannounced_, closing.name) > 0) continue;
    unannounced_.push_back(std::move(closing.name));
    if (unannounced_.size() > most_unannounced) remove(std::string(unannounced_.front()));
  }
  note_replies_sent(mark());
}

void Prepared::announce(std::string_view name) {
  std::erase(unannounced_, name);
  add_statement(name, *statement(name));
}

void Prepared::keep_skipped_parse(std::string_view name, Bytes body) {
  constexpr size_t most_bytes = 16 * KiB;
  if (name.empty() || named().contains(name) || body.size() > most_bytes) return;
  remove(name);
  skipped_parses_.emplace_back(body);
  size_t bytes = 0;
  for (const std::string& kept : skipped_parses_) bytes += sizeof(std::string) + kept.size();
  auto end = skipped_parses_.begin();
  for (; bytes > most_bytes; ++end) bytes -= sizeof(std::string) + end->size();
  skipped_parses_.erase(skipped_parses_.begin(), end);
}

std::optional<std::string> Prepared::skipped_parse(std::string_view name) const {
  for (const std::string& body : skipped_parses_) {
    if (body.c_str() == name) return body;
  }
  return std::nullopt;
}

void Prepared::for_each_unsettled(
    absl::FunctionRef<void(std::string_view, const sql::Statement&)> visit) const {
  for (const Closing& closing : closings_) {
    if (const auto found = statements_.find(closing.name); found != statements_.end())
      visit(closing.name, *found->second);
  }
}

BoundPortal* Prepared::portal(std::string_view name) {
  BoundPortal* portal = unnamed_portal_.get();
  if (!name.empty()) {
    const auto found = portals_.find(name);
    portal = found == portals_.end() ? nullptr : found->second.get();
  }
  return portal != nullptr && portal->bound ? portal : nullptr;
}

BoundPortal& Prepared::portal_to_bind(std::string_view name) {
  std::unique_ptr<BoundPortal>& portal = name.empty() ? unnamed_portal_ : portals_[std::string(name)];
  if (!portal) portal = std::make_unique<BoundPortal>();
  portal->bound = false;
  has_used_unnamed_portal_ |= name.empty();
  return *portal;
}

void Prepared::close_portal(std::string_view name) {
  if (!name.empty()) {
    portals_.erase(name);
  } else if (std::exchange(has_used_unnamed_portal_, false)) {
    unnamed_portal_->bound = false;
    unnamed_portal_->portal.close();
  }
}

void Prepared::close_ended_portals() {
  if (has_used_unnamed_portal_ && !unnamed_portal_->portal.is_live()) close_portal("");
  if (portals_.empty()) return;
  absl::erase_if(portals_,
                 [](const auto& entry) { return !entry.second->bound || !entry.second->portal.is_live(); });
}

}  // namespace spillway::pgwire
