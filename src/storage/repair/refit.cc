#include "storage/repair/refit.h"

#include <algorithm>
#include <memory>
#include <tuple>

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

Status changed_meanwhile(PageId id) {
  return error(Code::conflict, "page {} changed while it was being mended; try again", id);
}

struct Shapeless {
  std::set<PageId> placed;  // Some node names them, as its child or its root.
  std::set<PageId> unplaced;
};

bool is_shapeless(const Page& page) { return page.is_quarantined() && has_lost_its_shape(page); }

// An empty quarantined node gets into a tree without a proof, so it may be older than the tree.
bool may_vouch(const Page& node) { return !node.is_quarantined() || node.size() > 0; }

Result<Shapeless> find_shapeless_pages(SavedPages& pages) {
  Shapeless found;
  RETURN_IF_ERROR(pages.for_each([&](const Page& page) {
    if (is_shapeless(page)) found.unplaced.insert(page.id());
  }));
  if (found.unplaced.empty()) return found;
  RETURN_IF_ERROR(pages.for_each([&](const Page& page) {
    if (page.kind() != page::Kind::node || page.root() == no_root) return;
    found.placed.insert(found.unplaced.extract(PageId{raw(page.root())}));
    for (size_t index = 0; page.level() > 0 && index < page.size(); ++index) {
      if (const std::optional<PageId> child = child_at(page, index))
        found.placed.insert(found.unplaced.extract(*child));
    }
  }));
  return found;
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

// It says no more that it belongs to a tree.
bool add_as_of_no_tree(const Page& node, bool keeps_rows, Refit& refit) {
  const page::Shape shape{.root = no_root, .fences = node.fences()};
  return keeps_rows ? add_leaf(node, shape, refit) : add_page(node.id(), shape, {}, refit);
}

Refit unchanged(const Page& saved, bool fits) {
  Refit refit{.fits = fits};
  refit.pages.push_back(saved);
  return refit;
}

}  // namespace

// What a node of the level below says of itself.
struct Refitter::Claim {
  std::string lower;
  Child child;
  Lsn version;
  bool is_named;  // By the node that is being mended.
  bool has_entries;

  bool is_sound() const { return child.upper.has_value(); }
  bool covers(Bytes key) const {
    return is_sound() ? page::KeySpan{lower, *child.upper}.contains(key) : key == lower;
  }
  bool overlaps(const Claim& other) const { return covers(other.lower) || other.covers(lower); }
  auto rank() const { return std::tuple(is_named, is_sound(), version); }
};

Refitter::Place Refitter::Place::of(const Page& node) {
  return {node.root(), node.level(), std::string(node.fences().lower), std::string(node.fences().upper)};
}

Refitter::Place Refitter::Place::of_child(const Page& inner, size_t index) {
  return {inner.root(), static_cast<uint8_t>(inner.level() - 1), std::string(inner.key(index)),
          std::string(index + 1 < inner.size() ? inner.key(index + 1) : inner.fences().upper)};
}

Status Refitter::study(const Page& saved, SavedPages& pages) {
  if (evidence_.bookkeeping != nullptr) {
    const auto rebuilt = std::make_shared<Rebuilt>();
    ASSIGN_OR_RETURN(const bool is_rebuilt, evidence_.bookkeeping->rebuild(saved, pages, *rebuilt));
    if (is_rebuilt) {
      rebuilt_ = rebuilt;
      surveyed_version_ = saved.lsn();
      return {};
    }
  }
  if (saved.kind() != page::Kind::node) return {};
  if (has_lost_its_shape(saved)) RETURN_IF_ERROR(find_lost_place(saved.id(), pages));
  RETURN_IF_ERROR(survey(saved, pages));
  if (lost_place_) RETURN_IF_ERROR(find_rivals(saved.id(), pages));
  if (place_.level == 0 || has_children_for_all_keys(/*must_be_sound=*/true)) return {};
  RETURN_IF_ERROR(pages.for_each([this](const Page& page) {
    if (is_child(page)) found_children_.insert(page.id());
  }));
  RETURN_IF_ERROR(read_children(saved, pages));
  ASSIGN_OR_RETURN(const bool is_led_to, is_in_tree(saved.id(), pages));
  if (!is_led_to) return {};
  RETURN_IF_ERROR(prove_children(saved, pages));
  if (place_.level > 1 && !find_gaps().empty()) {
    ASSIGN_OR_RETURN(const Shapeless shapeless, find_shapeless_pages(pages));
    unplaced_ = shapeless.unplaced;
  }
  return {};
}

Result<Refit> Refitter::finish(const Page& saved, SavedPages& pages) {
  if (rebuilt_) {
    if (saved.lsn() == surveyed_version_) return unchanged(rebuilt_->page, true);
    // To fail now would leave the page quarantined, and the only primary that could do without it fenced.
    const auto again = std::make_unique<Rebuilt>(*rebuilt_);
    RETURN_IF_ERROR(evidence_.bookkeeping->rebuild(saved, pages, *again).status());
    return unchanged(again->page, true);
  }
  if (saved.kind() != page::Kind::node) return unchanged(saved, true);
  if (saved.lsn() != surveyed_version_) {  // RF2.
    RETURN_IF_ERROR(survey(saved, pages));
    // The child that it lacks may be younger than the search, and what seemed a rival may be its new sibling
    // (RF3).
    if (!rivals_.empty() || (place_.level > 0 && !has_children_for_all_keys(/*must_be_sound=*/false))) {
      return changed_meanwhile(saved.id());
    }
  }
  Refit refit;
  ASSIGN_OR_RETURN(const bool is_led_to, is_in_tree(saved.id(), pages));
  if (!is_led_to) {  // RF6.
    return add_as_of_no_tree(saved, saved.is_leaf(), refit) ? std::move(refit) : unchanged(saved, false);
  }
  if (place_.level > 0) {
    RETURN_IF_ERROR(prove_children(saved, pages));  // A tree that was being loaded may be in use by now.
    RETURN_IF_ERROR(fill_gaps(saved.id(), pages));
    // Keys that have no child lose their rows, as those of a leaf may.
    if (!has_children_for_all_keys(/*must_be_sound=*/false)) RETURN_IF_ERROR(check_leaf(saved.id(), pages));
    ASSIGN_OR_RETURN(refit, rebuild_inner_node(saved, pages));
  } else if (!add_leaf(saved, place_.shape(), refit)) {
    return unchanged(saved, false);
  }
  RETURN_IF_ERROR(set_leftovers_aside(pages, refit));
  return refit;
}

// Its parent knows it. A root has none, and stands above the highest node that names it. The parent's word
// comes first, since the page may once have been the root of a tree that has left nodes behind.
Status Refitter::find_lost_place(PageId id, SavedPages& pages) {
  std::optional<PageId> quarantined_parent;
  std::optional<PageId> may_have_missed_it;
  std::optional<Place> as_root;
  RETURN_IF_ERROR(pages.for_each([&](const Page& page) {
    if (page.kind() != page::Kind::node || page.id() == id || has_lost_its_shape(page)) return;
    if (page.is_quarantined() && page.level() > 1) may_have_missed_it = page.id();
    if (raw(page.root()) == raw(id) && (!as_root || as_root->level <= page.level())) {
      as_root = {.root = page.root(), .level = static_cast<uint8_t>(page.level() + 1)};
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
  if (lost_place_) return {};
  if (quarantined_parent) return release_first(*quarantined_parent, id);
  lost_place_ = as_root;
  if (lost_place_) return {};
  // Its parent may have missed the split that made it, or have lost its shape too, and will need this page
  // (RF7).
  ASSIGN_OR_RETURN(const Shapeless shapeless, find_shapeless_pages(pages));
  if (!shapeless.placed.empty()) may_have_missed_it = *shapeless.placed.begin();
  if (!may_have_missed_it) return {};
  return error(Code::conflict, "release page {} first, which may be above page {} in its tree",
               *may_have_missed_it, id);
}

Status Refitter::survey(const Page& saved, SavedPages& pages) {
  surveyed_version_ = saved.lsn();
  place_ = has_lost_its_shape(saved) && lost_place_ ? *lost_place_ : Place::of(saved);
  RETURN_IF_ERROR(give_up_split_keys(saved.id(), pages));
  return place_.level > 0 ? read_children(saved, pages) : check_leaf(saved.id(), pages);
}

// RF8. A page that has lost its shape, and that nothing names, may be a root that was all of its tree.
Status Refitter::check_leaf(PageId id, SavedPages& pages) const {
  if (evidence_.bookkeeping == nullptr) return {};
  if (place_.root == no_root) {
    return evidence_.bookkeeping->check_leaf(id, RootId{static_cast<uint32_t>(raw(id))}, pages);
  }
  ASSIGN_OR_RETURN(const bool is_led_to, is_in_tree(id, pages));
  return is_led_to ? evidence_.bookkeeping->check_leaf(id, place_.root, pages) : Status();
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
  // RF3. A sibling that has lost its shape will get them with its place.
  if (has_sibling ? other->fences().lower == upper : is_shapeless(*other)) place_.upper = upper;
  return {};
}

Result<bool> Refitter::is_in_tree(PageId id, SavedPages& pages) const {
  if (place_.root == no_root) return false;
  if (raw(place_.root) == raw(id)) return true;
  const auto parent = std::make_unique<Page>();
  ASSIGN_OR_RETURN(const bool has_parent, descend(id, place_.level + 1, place_.lower, pages, *parent));
  for (size_t index = 0; has_parent && index < parent->size(); ++index) {
    if (child_at(*parent, index) == id) return true;
  }
  return false;
}

// A node that has lost its shape gets all the keys that its parent leads to it, even those of a node that the
// parent lacks.
Status Refitter::find_rivals(PageId id, SavedPages& pages) {
  return pages.for_each([&](const Page& page) {
    if (page.id() != id && is_node_of(page, place_.root) && page.level() == place_.level &&
        place_.fences().contains(page.fences().lower)) {
      rivals_[page.id()] = page.lsn();
    }
  });
}

Status Refitter::read_children(const Page& saved, SavedPages& pages) {
  std::map<PageId, std::optional<Bytes>> candidates;  // With the keys under which the node has them.
  for (const PageId id : found_children_) candidates[id];
  for (size_t index = 0; index < saved.size(); ++index) {
    if (const std::optional<PageId> id = child_at(saved, index)) candidates[*id] = saved.key(index);
  }

  std::vector<Claim> claims;
  std::map<Bytes, PageId> mute;  // They cannot say where they belong.
  const auto page = std::make_unique<Page>();
  for (const auto& [id, key] : candidates) {
    RETURN_IF_ERROR(read_or_blank(pages, id, *page));
    if (is_child(*page)) {
      claims.push_back({std::string(page->fences().lower),
                        {id, std::nullopt},
                        page->lsn(),
                        key.has_value(),
                        page->size() > 0});
      if (!page->is_quarantined()) claims.back().child.upper = page->fences().upper;
      if (key && may_vouch(*page)) witness_ = std::min(witness_, page->lsn());
    } else if (key && place_.fences().contains(*key) && has_lost_its_shape(*page)) {
      mute.emplace(*key, id);
    }
  }
  settle(std::move(claims));
  for (const auto& [key, id] : mute) {
    const bool is_taken = std::ranges::any_of(children_, [&key](const auto& child) {
      return child.second.upper && page::KeySpan{child.first, *child.second.upper}.contains(key);
    });
    if (!is_taken) children_.emplace(key, Child{id, std::nullopt});
  }
  return {};
}

// Of the nodes that claim a key, the one of the highest rank becomes a child, and the others are left over.
void Refitter::settle(std::vector<Claim> claims) {
  children_.clear();
  strangers_.clear();
  leftovers_.clear();
  std::ranges::sort(claims, std::greater(), &Claim::rank);
  std::vector<const Claim*> winners;
  for (const Claim& claim : claims) {
    const auto rival =
        std::ranges::find_if(winners, [&](const Claim* winner) { return winner->overlaps(claim); });
    if (rival != winners.end()) {
      leftovers_[claim.child.id] = claim.version;
      // Then the loser is quarantined, and either may be the true one.
      if (!(*rival)->is_named && claim.version > (*rival)->version) strangers_[(*rival)->child.id] = no_lsn;
      continue;
    }
    // The version of a quarantined node may be that of a record that was meant for another page. An empty one
    // needs no proof, but must not cut short a quarantined neighbour, whose keys may reach beyond it.
    if (!claim.is_named && !claim.is_sound() && !claim.has_entries) {
      const auto next = children_.upper_bound(claim.lower);
      if (next != children_.begin() && !std::prev(next)->second.upper) {
        leftovers_[claim.child.id] = claim.version;
        continue;
      }
    } else if (!claim.is_named) {
      strangers_[claim.child.id] = claim.is_sound() ? claim.version : no_lsn;
    }
    winners.push_back(&claim);
    children_[claim.lower] = claim.child;
  }
}

// RF5.
Status Refitter::prove_children(const Page& saved, SavedPages& pages) {
  const auto oldest =
      std::ranges::min_element(strangers_, {}, [](const auto& stranger) { return stranger.second; });
  if (oldest == strangers_.end() || evidence_.is_proof_waived) return {};
  const auto [id, version] = *oldest;
  if (version >= witness_) return {};
  ASSIGN_OR_RETURN(const Lsn planted_by, evidence_.planted_by(place_.root, pages));
  if (planted_by == no_lsn) return {};
  witness_ = std::min(witness_, planted_by);
  if (version >= witness_) return {};
  if (version != no_lsn) {
    const auto root = std::make_unique<Page>();
    RETURN_IF_ERROR(pages.read(PageId{raw(place_.root)}, *root));
    ASSIGN_OR_RETURN(const bool is_proven, leads_to_as_old_a_page(*root, version, pages));
    if (is_proven) return {};
  }
  return error(
      Code::conflict,
      "page {} claims keys below page {}, but may be left over from a dropped table. Nothing was changed. "
      "Restore the table, or drop it and release the page then. Or take such pages with --without-proof, and "
      "audit their rows",
      id, saved.id());
}

// Whatever the tree leads to has been written since it was planted.
Result<bool> Refitter::leads_to_as_old_a_page(const Page& node, Lsn version, SavedPages& pages) {
  if (may_vouch(node)) witness_ = std::min(witness_, node.lsn());
  const auto child = std::make_unique<Page>();
  for (size_t index = 0; witness_ > version && node.level() > 0 && index < node.size(); ++index) {
    const std::optional<PageId> id = child_at(node, index);
    if (!id) continue;
    RETURN_IF_ERROR(read_or_blank(pages, *id, *child));
    if (is_node_of(*child, place_.root) && child->level() + 1 == node.level()) {
      RETURN_IF_ERROR(leads_to_as_old_a_page(*child, version, pages).status());
    }
  }
  return witness_ <= version;
}

// RF6. One that has changed since it was seen was no leftover: it was read in the middle of a merge.
Status Refitter::set_leftovers_aside(SavedPages& pages, Refit& refit) const {
  const auto page = std::make_unique<Page>();
  for (const Versions* nodes : {&leftovers_, &rivals_}) {
    for (const auto& [id, version] : *nodes) {
      RETURN_IF_ERROR(read_or_blank(pages, id, *page));
      if (page->lsn() == version) CHECK(add_as_of_no_tree(*page, /*keeps_rows=*/false, refit));
    }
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

// The lower ends of the keys that no child has.
std::vector<std::string> Refitter::find_gaps() const {
  std::vector<std::string> gaps;
  if (children_.empty() || children_.begin()->first != place_.lower) gaps.push_back(place_.lower);
  for (auto child = children_.begin(); child != children_.end(); ++child) {
    const std::optional<std::string>& upper = child->second.upper;
    if (upper && !upper->empty() && keys_of(child).contains(*upper)) gaps.push_back(*upper);
  }
  return gaps;
}

// RF7.
Status Refitter::fill_gaps(PageId parent, SavedPages& pages) {
  std::vector<std::string> gaps = find_gaps();
  const auto page = std::make_unique<Page>();
  for (const PageId id : unplaced_) {
    if (gaps.empty()) break;
    if (evidence_.bookkeeping != nullptr && evidence_.bookkeeping->is_reserved(id)) continue;
    RETURN_IF_ERROR(read_or_blank(pages, id, *page));
    // No node names a root that is all of its tree.
    ASSIGN_OR_RETURN(const Lsn planted_by,
                     evidence_.planted_by(RootId{static_cast<uint32_t>(raw(id))}, pages));
    if (id == parent || !is_shapeless(*page) || planted_by != no_lsn) continue;
    children_[gaps.back()] = {id, std::nullopt};
    gaps.pop_back();
  }
  return {};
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
