// The transactions on archives: bulk changes, savepoints that spill, and creating, truncating and dropping
// trees.
#include "business.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

// One archive, as a transaction should see it.
class Archive {
 public:
  Archive(Teller& teller, TreeId tree, ArchiveContent content)
      : teller_(&teller), tree_(tree), content_(std::move(content)) {}

  static Archive named_by(Teller& teller, Teller::Version head) {
    return {teller, TreeId(head.amount), teller.books().archive_contents.at(head.writer)};
  }
  static Result<Archive> create(Teller& teller) {
    ASSIGN_OR_RETURN(const TreeId tree,
                     teller.call("creating a tree", [&] { return teller.transaction().create_tree(); }));
    return Archive(teller, tree, ArchiveContent(teller.books().setup.rows_per_archive));
  }

  TreeId tree() const { return tree_; }
  const ArchiveContent& content() const { return content_; }

  Status change_somehow() {
    io::Random& random = teller_->random();
    const bool is_everything = random.chance(0.4);
    const uint32_t first = is_everything ? 0 : random.below(content_.size());
    const uint32_t end = is_everything ? content_.size() : first + 1 + random.below(content_.size() - first);
    switch (random.below(12)) {
      case 0:
      case 1:
        return erase(first, end);
      case 2:
        RETURN_IF_ERROR(truncate());
        return fill(first, end);
      case 3:
        RETURN_IF_ERROR(replace_tree());
        return fill(first, end);
      case 4:
      case 5:  // As ALTER TABLE and then UPDATE do.
        RETURN_IF_ERROR(teller_->call("locking a tree",
                                      [&] { return transaction().lock_tree(tree_, LockMode::exclusive); }));
        return fill(first, end);
      case 6:
        RETURN_IF_ERROR(lock_and_check_all_rows());
        return fill(first, end);
      case 7:
        return fill_under_a_cursor();
      default:
        return fill(first, end);
    }
  }

  Status fill(uint32_t first, uint32_t end) {
    const uint32_t stamp = ++books().stamps_issued;
    for (uint32_t row = first; row < end; ++row) {
      content_[row] = stamp;
      RETURN_IF_ERROR(teller_->call(
          "a write", [&] { return transaction().put(tree_, books().key_of(row), value_of(row)); }));
    }
    return {};
  }

  Status check_row(uint32_t row) {
    std::string value;
    ASSIGN_OR_RETURN(const bool found, teller_->call("a read", [&] {
      return transaction().get(tree_, books().key_of(row), value);
    }));
    return found == (content_[row] != 0) && (!found || value == value_of(row)) ? Status() : complain(row);
  }

  Result<Cursor> scan() {
    return teller_->call("a scan", [&] { return transaction().scan(tree_); });
  }

  Status check_all_rows() {
    ASSIGN_OR_RETURN(Cursor cursor, scan());
    return check_all_rows(cursor);
  }

  // As an index build does.
  Status lock_and_check_all_rows() {
    ASSIGN_OR_RETURN(Cursor cursor,
                     teller_->call("a locking scan", [&] { return transaction().scan_for_update(tree_); }));
    return check_all_rows(cursor);
  }

  // A cursor shows none of what its transaction writes later, even if that spills.
  Status fill_under_a_cursor() {
    Archive before = *this;
    ASSIGN_OR_RETURN(Cursor cursor, scan());
    RETURN_IF_ERROR(fill(teller_->random().below(content_.size()), content_.size()));
    return before.check_all_rows(cursor);
  }

  Status check_all_rows(Cursor& cursor) {
    for (uint32_t row = 0; row <= content_.size(); ++row) {
      const bool is_end = row == content_.size();
      if (!is_end && content_[row] == 0) continue;
      ASSIGN_OR_RETURN(const bool found, teller_->call("a scan", [&] { return cursor.next(); }));
      if (found == is_end) return complain(row);
      if (found && (cursor.key() != books().key_of(row) || cursor.value() != value_of(row)))
        return complain(row);
    }
    return {};
  }

 private:
  Books& books() { return teller_->books(); }
  Transaction& transaction() { return teller_->transaction(); }
  std::string value_of(uint32_t row) { return books().value_of({Table::archives, row}, content_[row], 0); }

  Status complain(uint32_t row) {
    return teller_->complain(
        fmt::format("Z4: row {} of tree {} does not agree with the archive's head", row, raw(tree_)));
  }

  Status erase(uint32_t first, uint32_t end) {
    for (uint32_t row = first; row < end; ++row) {
      content_[row] = 0;
      RETURN_IF_ERROR(
          teller_->call("a write", [&] { return transaction().erase(tree_, books().key_of(row)); }));
    }
    return {};
  }

  Status truncate() {
    std::ranges::fill(content_, 0);
    return teller_->call("truncating a tree", [&] { return transaction().truncate_tree(tree_); });
  }

  Status replace_tree() {
    books().dropped_trees.insert(tree_);
    RETURN_IF_ERROR(teller_->call("dropping a tree", [&] { return transaction().drop_tree(tree_); }));
    ASSIGN_OR_RETURN(*this, create(*teller_));
    return {};
  }

  Teller* teller_;
  TreeId tree_;
  ArchiveContent content_;
};

Row any_head(Teller& teller) {
  return {Table::archive_heads, static_cast<uint32_t>(teller.random().below(teller.books().setup.archives))};
}

Result<Archive> open_archive(Teller& teller, const Result<Teller::Version>& head) {
  RETURN_IF_ERROR(head.status());
  if (head->writer == nobody) return teller.complain("P1: the head of an archive is gone");
  return Archive::named_by(teller, *head);
}

// As in PostgreSQL, a snapshot does not keep a tree that it has not touched from being dropped.
Status excuse_drop(Teller& teller, const Archive& archive, Status status) {
  const bool is_excused = status.is(Code::not_found) && teller.books().dropped_trees.contains(archive.tree());
  return is_excused ? Status(Code::conflict, "the tree has been dropped") : std::move(status);
}

}  // namespace

Status create_archive(Teller& teller, uint32_t number) {
  RETURN_IF_ERROR(teller.begin({}, /*may_time_out=*/false));
  ASSIGN_OR_RETURN(Archive archive, Archive::create(teller));
  RETURN_IF_ERROR(archive.fill(0, archive.content().size()));
  RETURN_IF_ERROR(
      teller.insert({Table::archive_heads, number}, static_cast<int64_t>(archive.tree())).status());
  teller.books().archive_contents[teller.number()] = archive.content();
  return teller.commit();
}

Status rewrite_archive(Teller& teller) {
  io::Random& random = teller.random();
  const Row head = any_head(teller);
  RETURN_IF_ERROR(teller.begin({.isolation = any_isolation(random)}));
  ASSIGN_OR_RETURN(Archive archive, open_archive(teller, teller.get_for_update(head)));
  do {
    if (random.chance(0.8)) {
      RETURN_IF_ERROR(archive.change_somehow());
      continue;
    }
    ASSIGN_OR_RETURN(const Savepoint savepoint, teller.transaction().savepoint());
    Archive abandoned = archive;
    RETURN_IF_ERROR(abandoned.change_somehow());
    RETURN_IF_ERROR(teller.transaction().rollback_to(savepoint));
  } while (random.chance(0.3));
  if (random.chance(0.2)) RETURN_IF_ERROR(archive.check_all_rows());
  RETURN_IF_ERROR(teller.put(head, static_cast<int64_t>(archive.tree())));
  teller.books().archive_contents[teller.number()] = archive.content();
  return random.chance(0.05) ? Status() : teller.commit();
}

Status look_into_archive(Teller& teller) {
  io::Random& random = teller.random();
  RETURN_IF_ERROR(teller.begin({.isolation = Isolation::snapshot, .read_only = true}));
  ASSIGN_OR_RETURN(Archive archive, open_archive(teller, teller.get(any_head(teller))));
  if (random.chance(0.1)) RETURN_IF_ERROR(teller.think(1s));
  RETURN_IF_ERROR(excuse_drop(teller, archive, archive.check_row(random.below(archive.content().size()))));
  if (random.chance(0.7)) return {};
  if (random.chance(0.2)) RETURN_IF_ERROR(teller.think(1s));
  return archive.check_all_rows();
}

Status audit_archive(Teller& teller, uint32_t number) {
  RETURN_IF_ERROR(
      teller.begin({.isolation = Isolation::snapshot, .read_only = true}, /*may_time_out=*/false));
  ASSIGN_OR_RETURN(Archive archive, open_archive(teller, teller.get({Table::archive_heads, number})));
  return excuse_drop(teller, archive, archive.check_all_rows());
}

}  // namespace spillway::simulation
