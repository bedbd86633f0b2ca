#include "cli/admin/release_page.h"

#include "cli/admin/engine_bookkeeping.h"
#include "storage/backup/common/log_end.h"
#include "storage/repair/release_page.h"
#include "txn/trees/catalog.h"

namespace spillway::cli {
namespace {

Result<Lsn> planted_by(RootId root, storage::SavedPages& pages) {
  return txn::planted_by(root, [&](PageId id, page::Page& out) { return pages.read(id, out); });
}

}  // namespace

Status release_page(Target& target, const ReleaseRequest& request) {
  const PageId id{request.page};
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  const Result<storage::LogEnd> end =
      storage::find_end_of_log(target.environment(), target.cluster_id(), keepers);
  const Result<Lsn> end_of_log = end.ok() ? Result<Lsn>(end->synced) : end.status();
  const log::WriterOptions options{
      .cluster = target.cluster_id(), .nodes = keepers, .known_keepers = target.known_keepers()};
  const EngineBookkeeping bookkeeping(request.is_proof_waived);
  const storage::Evidence evidence{
      .planted_by = planted_by, .is_proof_waived = request.is_proof_waived, .bookkeeping = &bookkeeping};
  ASSIGN_OR_RETURN(const storage::Refit refit, storage::release_quarantined_page(
                                                   target.environment(), options, id, end_of_log, evidence));
  const page::Page& page = refit.pages.front();
  if (page.kind() == page::Kind::allocator) {
    fmt::print(
        "Page {} is the allocator's, and has been rebuilt from the pages that it counts. Run `spillway "
        "verify`.\n",
        id);
    return {};
  }
  if (refit.fits && page.kind() == page::Kind::node && page.root() == no_root) {
    fmt::print(
        "Page {} is quarantined no more. No tree leads to it, so it has been set aside. Run `spillway "
        "verify`.\n",
        id);
    return {};
  }
  fmt::print(
      "Page {} is in use again, with {} entries of the tree whose root is page {}. It lacks the changes that "
      "did not apply, so a table and its indexes may disagree. Before clients go on, run `spillway verify` "
      "and `spillway verify-rows`, which names what to mend, and audit the data.\n",
      id, page.size(), page.root());
  if (refit.fits) return {};
  return error(
      Code::corrupt,
      "page {} could not be made to fit its tree, so some keys will give errors. Restore the table, or "
      "drop it",
      id);
}

}  // namespace spillway::cli
