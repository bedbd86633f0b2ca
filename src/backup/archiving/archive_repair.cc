#include "backup/archiving/archive_repair.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "backup/repository/archive_files.h"
#include "base/checksum.h"
#include "io/tasks/task.h"

namespace spillway::backup {
namespace {

using ArchiveFiles = std::span<const ArchiveFile>;  // In the order of their names.

ArchiveFiles files_starting_in(ArchiveFiles files, Lsn from, Lsn until) {
  const auto start_of = [](const ArchiveFile& file) { return file.name.start; };
  return {std::ranges::lower_bound(files, from, {}, start_of),
          std::ranges::lower_bound(files, std::max(from, until), {}, start_of)};
}

ArchiveFiles files_that_may_have(ArchiveFiles files, Lsn position) {
  return files_starting_in(files, Lsn{raw(position) - std::min(raw(position), archive_file_reach)},
                           position + 1);
}

Lsn next_start_among(ArchiveFiles files, Lsn position) {
  const ArchiveFiles later = files_starting_in(files, position + 1, max_lsn);
  return later.empty() ? max_lsn : later.front().name.start;
}

class ArchiveRepairer {
 public:
  ArchiveRepairer(const Destination& archive, const ArchiveRepair& repair)
      : archive_(archive), repair_(repair), directory_(archive_directory_of(archive.path, repair.cluster)) {}

  Result<size_t> run(Lsn& scrubbed_from) {
    ArchiveListing listing;
    for (const auto& repository : archive_.repositories)
      RETURN_IF_ERROR(listing.add_cluster(*repository, directory_));
    if (const auto own = listing.unreadable_directories.find(repair_.node);
        own != listing.unreadable_directories.end())
      return own->second;
    by_node_.try_emplace(repair_.node);
    for (ArchiveFile& file : listing.files) {
      if (file.name.start >= end_of_timeline(file)) continue;
      // Any other copy would pass for a second witness of its stamps.
      if (file.name.has_ticks()) sources_.push_back(file);
      by_node_[file.node].push_back(std::move(file));
    }
    if (by_node_.size() == 1 && archive_.repositories.size() == 1) return made_;

    std::vector<std::string> nodes;
    for (const auto& [node, files] : by_node_) {
      if (looks_after(node) && !listing.unreadable_directories.contains(node)) nodes.push_back(node);
    }
    ASSIGN_OR_RETURN(const Lsn scrubbed, scrub(nodes, scrubbed_from));
    for (const std::string& node : nodes) RETURN_IF_ERROR(repair_node(node));
    scrubbed_from = scrubbed;
    Gap all{repair_.node, no_lsn, std::min(repair_.settled, repair_.archived)};
    if (made_ == 0) RETURN_IF_ERROR(fill(all, no_lsn));  // AP5. Otherwise the listing is out of date.
    return made_;
  }

 private:
  // What a file has intact.
  struct Content {
    Lsn end{};
    uint64_t passed_over_bytes = 0;
    bool had_more = false;  // It is damaged there, or says that its node has a later file.
    bool has_trailer = false;
  };

  // Log that a node lacks. It begins later with each copy that is made.
  struct Gap {
    const std::string& node;
    Lsn from;
    Lsn until;
  };

  Lsn end_of_timeline(const ArchiveFile& file) const { return repair_.lineage.end_of(file.name.timeline.id); }

  // AP4.
  bool looks_after(const std::string& node) const {
    if (node == repair_.node) return true;
    if (repair_.peers.empty() || std::ranges::count(repair_.peers, node) > 0) return false;
    const size_t rank =
        std::ranges::count_if(repair_.peers, [&](const std::string& peer) { return peer < repair_.node; });
    return crc32c(node) % (repair_.peers.size() + 1) == rank;
  }

  Result<Content> probe(const ArchiveFile& file) {
    if (const auto known = probed_.find(file.describe()); known != probed_.end()) return known->second;
    const Result<ArchiveExcerpt> intact =
        file.repository->read_archive(file.path, {repair_.cluster, file.name.start});
    if (is_unreadable(intact.status())) return probed_[file.describe()] = {file.name.start, 0, true};
    RETURN_IF_ERROR(intact.status());
    return probed_[file.describe()] = {
               std::min(intact->end, end_of_timeline(file)), intact->passed_over_bytes,
               intact->has_trailer() || intact->stop != ArchiveExcerpt::Stop::end_of_file,
               intact->has_trailer()};
  }

  // AP3. Returns where the next round goes on.
  Result<Lsn> scrub(const std::vector<std::string>& nodes, Lsn before) {
    uint64_t bytes = 0;
    for (const ArchiveFile& file : files_starting_in(sources_, no_lsn, before) | std::views::reverse) {
      if (std::ranges::count(nodes, file.node) == 0) continue;
      if (bytes >= repair_.scrub_bytes && file.name.start < before) return before;
      ASSIGN_OR_RETURN(const Content content, probe(file));
      bytes += content.end - file.name.start;
      before = file.name.start;
    }
    return max_lsn;
  }

  // AP3. The files of one stretch are lost together, unless one has had to go to another server. That one
  // begins where no other node's does, or shares its server with one that does.
  bool may_have_gap_after(const ArchiveFile& file, Lsn until) const {
    const Lsn start = file.name.start;
    const ArchiveFiles alike = files_starting_in(sources_, start, start + 1);
    std::set<std::string> nodes;  // One may have a second copy.
    for (const ArchiveFile& other : alike) nodes.insert(other.node);
    const bool is_stray = archive_.repositories.size() >= nodes.size() &&
                          std::ranges::count(alike, file.repository, &ArchiveFile::repository) > 1;
    return (repair_.peers.empty() ? alike.size() : nodes.size()) == 1 || is_stray ||
           next_start_among(sources_, start) < until || probed_.contains(file.describe());
  }

  Status repair_node(const std::string& node) {
    const ArchiveFiles files = by_node_.at(node);
    const bool is_own = node == repair_.node;
    for (Lsn start = files.empty() ? max_lsn : files.front().name.start; start < repair_.archived;
         start = next_start_among(files, start)) {
      ASSIGN_OR_RETURN(Gap gap, find_gap_before(node, start));
      if (gap.from >= gap.until) continue;
      bool is_passed_over = false;
      for (const ArchiveFile& next : files_starting_in(files, start, start + 1)) {
        ASSIGN_OR_RETURN(const Content content, probe(next));
        is_passed_over |= content.passed_over_bytes >= gap.until - gap.from;
      }
      if (is_own || !is_passed_over) RETURN_IF_ERROR(fill(gap, is_passed_over ? gap.from : gap.until));
    }
    if (!is_own) return repair_end_of_former_keeper(node);
    ASSIGN_OR_RETURN(Gap gap, find_gap_before(node, repair_.archived));
    return fill(gap, repair_.written);
  }

  // Nothing says how far its log went, so one more file has to do.
  Status repair_end_of_former_keeper(const std::string& node) {
    const ArchiveFiles files = by_node_.at(node);
    const Lsn start = files.back().name.start;
    Content last{start};
    Lsn end_of_earlier = no_lsn;
    bool awaits_successor = false;  // As the check sees it, for which a copy with the same start is none.
    for (const ArchiveFile& file : files_that_may_have(files, start)) {  // A copy may begin earlier.
      ASSIGN_OR_RETURN(const Content content, probe(file));
      if (std::tie(content.end, content.had_more) > std::tie(last.end, last.had_more)) last = content;
      if (file.name.start < start) end_of_earlier = std::max(end_of_earlier, content.end);
      awaits_successor |= file.name.start == start && content.has_trailer && content.end >= end_of_earlier;
    }
    Gap gap{node, last.end, std::min(last.end + 1, repair_.archived)};
    return last.had_more || awaits_successor ? fill(gap, gap.until) : Status();
  }

  Result<Gap> find_gap_before(const std::string& node, Lsn until) {
    const ArchiveFiles earlier = files_starting_in(by_node_.at(node), no_lsn, until);
    if (files_starting_in(sources_, no_lsn, until).empty() ||
        (!earlier.empty() && !may_have_gap_after(earlier.back(), until)))
      return Gap{node, until, until};
    Gap gap{node, sources_.front().name.start, until};
    for (const ArchiveFile& file : earlier | std::views::reverse) {  // They may overlap.
      if (gap.from >= until || file.name.start + archive_file_reach <= gap.from) break;
      ASSIGN_OR_RETURN(const Content content, probe(file));
      gap.from = std::max(gap.from, content.end);
    }
    return gap;
  }

  // AP2, AP5.
  bool are_enough_copies(const std::vector<const ArchiveFile*>& files, Lsn position) const {
    std::set<std::string> nodes;
    std::set<const Repository*> servers;
    for (const ArchiveFile* file : files) {
      nodes.insert(file->node);
      servers.insert(file->repository);
    }
    const size_t all_servers = archive_.repositories.size();
    if (!nodes.contains(repair_.node)) return nodes.size() >= 2 && (servers.size() >= 2 || all_servers == 1);
    const bool is_on_own_server =
        servers.contains(archive_.repositories[repair_.servers_for(position).front()].get());
    return all_servers < 3 || servers.size() >= (is_on_own_server ? 2 : 3);
  }

  // Whether the names alone show enough copies from there up to where the next file begins.
  bool seems_to_have_enough_copies(Lsn start) const {
    std::vector<const ArchiveFile*> whole;
    const Lsn next = next_start_among(sources_, start);
    for (const ArchiveFile& file : files_starting_in(sources_, start, start + 1)) {
      if (next == max_lsn || may_have_gap_after(file, next)) continue;
      if (next_start_among(by_node_.at(file.node), start) == next) whole.push_back(&file);
    }
    return are_enough_copies(whole, start);
  }

  // Those that reach furthest come first.
  Result<std::vector<const ArchiveFile*>> find_files_with(Lsn position) {
    std::multimap<Lsn, const ArchiveFile*, std::greater<>> by_end;
    for (const ArchiveFile& file : files_that_may_have(sources_, position) | std::views::reverse) {
      ASSIGN_OR_RETURN(const Content content, probe(file));
      if (content.end > position) by_end.emplace(content.end, &file);
    }
    std::vector<const ArchiveFile*> files;
    files.reserve(by_end.size());
    for (const auto& [end, file] : by_end) files.push_back(file);
    return files;
  }

  // The node has lost the log up to `lost_until`, and passed over the rest (AP2).
  Status fill(Gap& gap, Lsn lost_until) {
    for (Lsn position = gap.from; position < gap.until;) {
      Lsn next = next_start_among(sources_, position);
      std::vector<const ArchiveFile*> holders;
      if (position < lost_until || !seems_to_have_enough_copies(position)) {
        ASSIGN_OR_RETURN(holders, find_files_with(position));  // None if it has expired.
      }
      if (position >= lost_until && are_enough_copies(holders, position)) {
        next = std::min(next, end_of(*holders.back()));
      } else if (!holders.empty()) {
        RETURN_IF_ERROR(copy(holders, position, gap));
        next = gap.from;
      }
      CHECK(next > position);
      position = next;
    }
    return {};
  }

  Lsn end_of(const ArchiveFile& probed) const { return probed_.at(probed.describe()).end; }

  // Up to the end of the file, or to where the node has yet to write the log itself.
  Status copy(const std::vector<const ArchiveFile*>& holders, Lsn start, Gap& gap) {
    const ArchiveFile& source = *holders.front();
    const Lsn end = std::min(end_of(source), repair_.archived);
    ASSIGN_OR_RETURN(const std::string file, source.repository->read(source.path));
    std::string chunks;
    Lsn first = start;  // Packed log is not cut, since that would take its key.
    Bytes unread = file;
    for (Lsn reached = start; reached < end; io::yield()) {
      std::optional<ArchiveChunk> chunk = ArchiveChunk::find(repair_.cluster, unread);
      if (!chunk || chunk->start > reached) return error(Code::corrupt, "{} is damaged", source.describe());
      if (chunk->end() <= reached) continue;
      if (!chunk->packed)
        chunk = {reached, chunk->stamp, chunk->groups.substr(reached - chunk->start, end - reached)};
      first = std::min(first, chunk->start);
      chunk->write(repair_.cluster, chunks);
      reached = chunk->end();
    }
    // So that a check can tell that from a file that has been lost.
    if (gap.from < first && std::ranges::count(holders, gap.node, &ArchiveFile::node) == 0) {
      std::string notice;
      ArchiveChunk{gap.from, io::wall_time()}.write(repair_.cluster, notice);
      chunks.insert(0, notice);
    }

    const size_t best = std::ranges::min(repair_.servers_for(start), {}, [&](size_t server) {  // AP1.
      const auto holder =
          std::ranges::find(holders, archive_.repositories[server].get(), &ArchiveFile::repository);
      return holder == holders.end() ? no_lsn : std::min(end_of(**holder), end);
    });
    // Each further attempt has found a file of that name, and there are only so many.
    for (ArchiveFileName name{first, 0, source.name.timeline};; ++name.attempt) {
      const Status written = archive_.repositories[best]->append_to_archive(
          path_in(path_in(directory_, gap.node), name.to_string()), 0, chunks);
      if (written.is(Code::already_exists)) continue;
      RETURN_IF_ERROR(written);
      ++made_;
      gap.from = end;
      return {};
    }
  }

  const Destination& archive_;
  const ArchiveRepair& repair_;
  const std::string directory_;
  std::vector<ArchiveFile> sources_;
  std::map<std::string, std::vector<ArchiveFile>> by_node_;
  std::map<std::string, Content> probed_;
  size_t made_ = 0;
};

}  // namespace

Result<size_t> repair_archive(const Destination& archive, const ArchiveRepair& repair, Lsn& scrubbed_from) {
  ASSIGN_OR_RETURN(const size_t made, ArchiveRepairer(archive, repair).run(scrubbed_from));
  if (made == 0) return made;
  Lsn nothing_to_scrub = no_lsn;
  ASSIGN_OR_RETURN(const size_t more, ArchiveRepairer(archive, repair).run(nothing_to_scrub));
  return made + more;
}

}  // namespace spillway::backup
