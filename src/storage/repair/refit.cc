#include "storage/repair/refit.h"

#include <algorithm>
#include <memory>

#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::storage {
namespace {

using page::Page;

// What page::apply_or_quarantine() leaves of anything but a leaf, if its format does not apply.
bool has_lost_its_shape(const Page& page) { return page.is_leaf() && page.root() == no_root; }

bool is_node_of(const Page& page, RootId root) {
  return page.kind() == page::Kind::node && page.root() == root;
}

std::optional<PageId> child_at(const Page& inner, size_t index) {
  if (index >= inner.size() || inner.value(index).size() != sizeof(PageId)) return std::nullopt;
  return load<PageId>(inner.value(index).data());
}

Status read_or_blank(SavedPages& pages, PageId id, Page& out) {
  Status status = pages.read(id, out);
  if (!status.is(Code::not_found)) return status;
  out.make_blank(id);
  return {};
}

Status release_first(PageId ancestor, PageId id) {
  return error(Code::conflict, "release page {} first, which is above page {} in its tree", ancestor, id);
}

// False if that is more than a page holds.
bool add_page(PageId id, const page::Shape& shape, const std::vector<page::Entry>& entries, Refit& refit) {
  size_t bytes = shape.fences.lower.size() + shape.fences.upper.size();
  for (const page::Entry& entry : entries) bytes += Page::footprint(entry);
  if (bytes > Page::capacity_bytes) return false;
  page::GroupBuilder builder;
  builder.begin_format(id, shape);
  for (const page::Entry& entry : entries) builder.add_entry(entry);
  page::RecordReader records(builder.finish(), no_lsn);
  const std::optional<page::Record> format = records.next();
  if (format && page::apply(*format, refit.pages.emplace_back()).ok()) return true;
  if (format) refit.pages.pop_back();
  return false;
}

bool add_leaf(const Page& leaf, const page::Shape& shape, Refit& refit) {
  std::vector<page::Entry> entries;
  for (size_t index = 0; index < leaf.size(); ++index) {
    if (shape.fences.contains(leaf.key(index))) entries.push_back(leaf.entry(index));
  }
  return add_page(leaf.id(), shape, entries, refit);
}

Refit unchanged(const Page& saved, bool fits) {
  Refit refit{.fits = fits};
  refit.pages.push_back(saved);
  return refit;
}

}  // namespace

Refitter::Place Refitter::Place::of(const Page& node) {
  return {node.root(), node.level(), std::string(node.fences().lower), std::string(node.fences().upper)};
}

Refitter::Place Refitter::Place::of_child(const Page& inner, size_t index) {
  return {inner.root(), static_cast<uint8_t>(inner.level() - 1), std::string(inner.key(index)),
          std::string(index + 1 < inner.size() ? inner.key(index + 1) : inner.fences().upper)};
}

Status Refitter::study(const Page& saved, SavedPages& pages) {
  if (saved.kind() != page::Kind::node) return {};
  if (has_lost_its_shape(saved)) RETURN_IF_ERROR(find_lost_place(saved.id(), pages));
  RETURN_IF_ERROR(survey(saved, pages));
  if (place_.level == 0 || has_children_for_all_keys(/*must_be_sound=*/true)) return {};
  RETURN_IF_ERROR(pages.for_each([this](const Page& page) {
    if (is_child(page)) found_children_.insert(page.id());
  }));
  return read_children(saved, pages);
}

Result<Refit> Refitter::finish(const Page& saved, SavedPages& pages) {
  if (saved.kind() != page::Kind::node) return unchanged(saved, true);
  if (saved.lsn() != surveyed_version_) {  // RF2.
    RETURN_IF_ERROR(survey(saved, pages));
    // The child that it lacks may be younger than the search (RF3).
    if (place_.level > 0 && !has_children_for_all_keys(/*must_be_sound=*/false)) {
      return error(Code::conflict, "page {} changed while it was being mended; try again", saved.id());
    }
  }
  if (place_.level > 0) return rebuild_inner_node(saved, pages);
  Refit refit;
  return add_leaf(saved, place_.shape(), refit) ? std::move(refit) : unchanged(saved, false);
}

// Its parent knows it. A root has none, and stands above the highest node that names it.
Status Refitter::find_lost_place(PageId id, SavedPages& pages) {
  std::optional<PageId> quarantined_parent;
  RETURN_IF_ERROR(pages.for_each([&](const Page& page) {
    if (page.kind() != page::Kind::node || page.id() == id || has_lost_its_shape(page)) return;
    if (raw(page.root()) == raw(id) && (!lost_place_ || lost_place_->level <= page.level())) {
      lost_place_ = {.root = page.root(), .level = static_cast<uint8_t>(page.level() + 1)};
    }
    for (size_t index = 0; page.level() > 0 && index < page.size(); ++index) {
      if (child_at(page, index) != id) continue;
      if (page.is_quarantined()) {
        quarantined_parent = page.id();
      } else {
        lost_place_ = Place::of_child(page, index);
      }
    }
  }));
  return lost_place_ || !quarantined_parent ? Status() : release_first(*quarantined_parent, id);
}

Status Refitter::survey(const Page& saved, SavedPages& pages) {
  surveyed_version_ = saved.lsn();
  place_ = has_lost_its_shape(saved) && lost_place_ ? *lost_place_ : Place::of(saved);
  RETURN_IF_ERROR(give_up_split_keys(saved.id(), pages));
  return place_.level > 0 ? read_children(saved, pages) : Status();
}

// Leaves in `out` the node of that level to which the root leads for `key`. False if there is none.
Result<bool> Refitter::descend(PageId id, int level, Bytes key, SavedPages& pages, Page& out) const {
  std::optional<PageId> next = PageId{raw(place_.root)};
  for (int above = UINT8_MAX + 1; next && next != id; above = out.level()) {
    RETURN_IF_ERROR(read_or_blank(pages, *next, out));
    if (out.is_quarantined() &&
        (has_lost_its_shape(out) ? above > place_.level + 1 : out.level() > place_.level)) {
      return release_first(*next, id);  // RF4.
    }
    if (!is_node_of(out, place_.root) || out.level() >= above || out.level() < level) break;
    if (out.level() == level) return true;
    const auto [index, found] = out.search(key);
    next = child_at(out, found ? index : index - 1);
  }
  return false;
}

// A node that has missed its own split still has the keys of its new sibling, as they were then.
Status Refitter::give_up_split_keys(PageId id, SavedPages& pages) {
  if (place_.root == no_root) return {};
  const auto other = std::make_unique<Page>();
  ASSIGN_OR_RETURN(const bool has_parent, descend(id, place_.level + 1, place_.lower, pages, *other));
  if (!has_parent) return {};
  const auto [index, found] = other->search(place_.lower);
  if (!found || child_at(*other, index) != id) return {};
  const std::string upper = Place::of_child(*other, index).upper;
  if (upper.empty() || !place_.fences().contains(upper)) return {};
  ASSIGN_OR_RETURN(const bool has_sibling, descend(id, place_.level, upper, pages, *other));
  if (has_sibling && other->fences().lower == upper) place_.upper = upper;  // RF3.
  return {};
}

Status Refitter::read_children(const Page& saved, SavedPages& pages) {
  std::map<PageId, std::optional<Bytes>> candidates;  // With the keys under which the node has them.
  for (const PageId id : found_children_) candidates[id];
  for (size_t index = 0; index < saved.size(); ++index) {
    if (const std::optional<PageId> id = child_at(saved, index)) candidates[*id] = saved.key(index);
  }

  children_.clear();
  struct Claim {
    std::string lower;
    Child child;
    Lsn version;

    bool covers(const Claim& other) const { return page::KeySpan{lower, *child.upper}.contains(other.lower); }
    // The upper fence of one that is quarantined says nothing.
    bool overlaps(const Claim& other) const {
      return lower == other.lower ||
             (child.upper && other.child.upper && (covers(other) || other.covers(*this)));
    }
  };
  std::vector<Claim> claims;
  std::map<Bytes, PageId> mute;  // They cannot say where they belong.
  const auto page = std::make_unique<Page>();
  for (const auto& [id, key] : candidates) {
    RETURN_IF_ERROR(read_or_blank(pages, id, *page));
    if (is_child(*page)) {
      claims.push_back({std::string(page->fences().lower), {id, std::nullopt}, page->lsn()});
      if (!page->is_quarantined()) claims.back().child.upper = page->fences().upper;
    } else if (key && place_.fences().contains(*key) && has_lost_its_shape(*page)) {
      mute.emplace(*key, id);
    }
  }
  for (const Claim& claim : claims) {
    const auto supersedes = [&](const Claim& other) {
      return other.version > claim.version && other.overlaps(claim);
    };
    if (std::ranges::none_of(claims, supersedes)) children_[claim.lower] = claim.child;  // RF5.
  }
  for (const auto& [key, id] : mute) {
    const bool is_taken = std::ranges::any_of(children_, [&key](const auto& child) {
      return child.second.upper && page::KeySpan{child.first, *child.second.upper}.contains(key);
    });
    if (!is_taken) children_.emplace(key, Child{id, std::nullopt});
  }
  return {};
}

bool Refitter::is_child(const Page& page) const {
  return is_node_of(page, place_.root) && page.level() + 1 == place_.level &&
         place_.fences().contains(page.fences().lower);
}

// Those for which the rebuilt node leads to it.
page::KeySpan Refitter::keys_of(Children::const_iterator child) const {
  const auto next = std::next(child);
  return {child == children_.begin() ? place_.lower : child->first,
          next == children_.end() ? place_.upper : next->first};
}

bool Refitter::has_children_for_all_keys(bool must_be_sound) const {
  for (auto child = children_.begin(); child != children_.end(); ++child) {
    const page::KeySpan keys = keys_of(child);
    const std::optional<std::string>& upper = child->second.upper;
    if (child->first != keys.lower || (upper ? *upper != keys.upper : must_be_sound)) return false;
  }
  return !children_.empty();
}

Result<Refit> Refitter::rebuild_inner_node(const Page& saved, SavedPages& pages) const {
  std::vector<page::Entry> entries;
  for (auto child = children_.begin(); child != children_.end(); ++child) {
    entries.push_back({keys_of(child).lower, bytes_of(child->second.id)});
  }
  Refit refit{.fits = !children_.empty()};
  if (!add_page(saved.id(), place_.shape(), entries, refit)) return unchanged(saved, false);

  // Keys whose leaf is nowhere have lost their rows, and go to the leaf beside them.
  const auto leaf = std::make_unique<Page>();
  for (auto child = children_.begin(); child != children_.end(); ++child) {
    if (!child->second.upper) continue;
    const page::KeySpan own{child->first, *child->second.upper};
    const page::KeySpan keys = keys_of(child);
    if (own == keys) continue;
    const bool may_grow = place_.level == 1 && keys.intersection(own) == own;
    if (may_grow) RETURN_IF_ERROR(pages.read(child->second.id, *leaf));
    if (!may_grow || leaf->is_quarantined() ||
        !add_leaf(*leaf, {.root = place_.root, .fences = keys}, refit)) {
      refit.fits = false;
    }
  }
  return refit;
}

}  // namespace spillway::storage
