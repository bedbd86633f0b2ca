#include "pgwire/queries/prepared.h"

#include <algorithm>

#include "base/check.h"
#include "base/preload.h"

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

void Prepared::add_statement(std::string_view name, std::shared_ptr<sql::Statement> statement) {
  statements_.insert_or_assign(std::string(name), std::move(statement));
  if (!name.empty()) new_statements_.emplace_back(name);
}

bool Prepared::close_statement(std::string_view name) {
  const bool was_announced = name.empty() || std::erase(unannounced_, name) == 0;
  // After a Close or a Parse, the client no longer means what a refusal would bring back.
  if (!deallocated_.empty() && deallocated_.erase(name) > 0) closed_statements_.emplace_back(name);
  if (statements_.erase(name) == 0) return false;
  if (was_announced) closed_statements_.emplace_back(name);
  return true;
}

bool Prepared::deallocate(std::string_view name) {
  if (!statements_.contains(name)) return false;
  if (!is_taken(name) || std::ranges::count(new_statements_, name) > 0) return close_statement(name);
  deallocated_.insert(statements_.extract(name));
  return true;
}

void Prepared::deallocate_all() {
  for (const std::string& name : new_statements_) close_statement(name);
  for (const auto& [name, statement] : statements_) {
    if (!name.empty() && is_taken(name)) deallocated_.emplace(name, statement);
  }
  unannounced_.clear();
  absl::erase_if(statements_, [](const auto& entry) { return !entry.first.empty(); });
}

void Prepared::note_replies_sent() {
  new_statements_.clear();
  closed_statements_.clear();
  release_if_large(closed_statements_);
  if (!deallocated_.empty()) deallocated_ = {};
}

void Prepared::release_buffers() {
  close_ended_portals();
  if (!has_used_unnamed_portal_) unnamed_portal_.reset();
  new_statements_.shrink_to_fit();
}

void Prepared::note_replies_dropped() {
  constexpr size_t most_unannounced = 100;  // As many as psycopg remembers.
  if (closed_unheard_.size() > max_names) closed_unheard_.clear();
  for (std::string& name : closed_statements_) {
    statements_.erase(name);
    closed_unheard_.insert(std::move(name));
  }
  closed_statements_.clear();
  for (std::string& name : new_statements_) {
    if (closed_unheard_.contains(name)) statements_.erase(name);
    if (!is_taken(name)) continue;
    unannounced_.push_back(std::move(name));
    if (unannounced_.size() <= most_unannounced) continue;
    statements_.erase(unannounced_.front());
    unannounced_.erase(unannounced_.begin());
  }
  new_statements_.clear();
  statements_.merge(deallocated_);
  CHECK(deallocated_.empty());  // A Parse closes its name first.
}

bool Prepared::is_taken(std::string_view name) const {
  return statements_.contains(name) && std::ranges::find(unannounced_, name) == unannounced_.end();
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

void Prepared::clear() {
  has_used_unnamed_portal_ = false;
  unnamed_portal_.reset();
  portals_.clear();
  statements_.clear();
  deallocated_.clear();
}

}  // namespace spillway::pgwire
