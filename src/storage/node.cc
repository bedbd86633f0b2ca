#include "storage/node.h"

#include <mutex>

#include "io/channel/channel_server.h"
#include "io/one_time_flag.h"
#include "io/tasks/run_task.h"
#include "log/keeper/keeper.h"
#include "storage/common/small_file.h"
#include "storage/feed/archiving_feed.h"
#include "storage/feed/log_witness.h"
#include "storage/feed/relay.h"
#include "storage/feed/remote_source.h"
#include "storage/placement/store_id.h"
#include "storage/settings/settings_replica.h"
#include "storage/store/page_store.h"

namespace spillway::storage {
namespace {

constexpr size_t keeper_worker = 0;
constexpr size_t store_worker = 1;

log::KeeperOptions keeper_options(const NodeOptions& options) {
  return {.cluster = options.cluster,
          .directory = Node::log_directory(options.directory),
          .limit_bytes = options.log_limit_bytes,
          .cache_bytes = options.log_cache_bytes,
          .timing = options.timing};
}

StoreOptions store_options(const NodeOptions& options, NodeId id = no_node) {
  return {.cluster = options.cluster,
          .directory = Node::pages_directory(options.directory),
          .self = {options.keepers.empty() ? StoreRole::beside_keeper : StoreRole::pages_only, options.listen,
                   options.zone},
          .id = id,
          .name = options.name,
          .log_limit_bytes = options.log_limit_bytes,
          .buffer_bytes = options.store_buffer_bytes,
          .slow_pages_per_second = options.slow_pages_per_second,
          .first_worker = store_worker,
          .report_interval = 2 * options.timing.heartbeat,
          .layout = options.layout};
}

}  // namespace

struct Node::Parts {
  Status open(io::Environment& environment, NodeOptions options) {
    // First, so that a second process with the same settings fails before it has touched a file.
    ASSIGN_OR_RETURN(server, io::ChannelServer::listen(environment, options.listen, options.cluster));
    options.listen.port = server->address().port;
    RETURN_IF_ERROR(
        ManifestFiles::check_format(environment.disk(), pages_directory(options.directory)));  // N2.
    if (options.keepers.empty()) {
      // Before the keeper gives another's votes, and its log is archived under our name.
      RETURN_IF_ERROR(ManifestFiles::check_owner(environment.disk(), store_options(options)));  // N2.
      ASSIGN_OR_RETURN(const bool awaits_word, io::ask_for_confirmation(environment.disk(), options.directory,
                                                                        trust_flag, options.trust_disk));
      RETURN_IF_ERROR(open_log(environment, options));
      if (awaits_word) {
        confirming_trust.emplace(environment).spawn([this, &environment, directory = options.directory] {
          if (io::wait_for_confirmation(environment.disk(), directory, trust_flag).ok()) keeper->trust_disk();
        });
      }
      keeper->serve(*server);  // N3.
    } else {
      RETURN_IF_ERROR(options.backup_hooks->confirm_restore(environment, options.directory, options.cluster,
                                                            options.keepers));
      ASSIGN_OR_RETURN(store_id, open_store_id(environment, options.directory));
      remote = std::make_unique<RemoteSource>(environment, store_options(options), options.keepers);
    }
    RedoSource& source = keeper ? static_cast<RedoSource&>(*relay) : *remote;
    StoreOptions of_store = store_options(options, store_id);
    of_store.check_node_files = [this, &environment, directory = options.directory,
                                 check_others = options.check_other_files] {
      const std::lock_guard one_at_a_time(checking_files);
      const Status own = settings ? settings->check_files()
                                  : check_and_repair_file(environment.disk(), store_id_path(directory),
                                                          encode_store_id(store_id));
      const Status others = check_others ? check_others() : Status();
      return own.ok() ? others : own;
    };
    if (keeper) of_store.ask_log_for_room = [this] { keeper->on_pages_growing(); };
    of_store.are_pages_given_up_by = [this](const io::Address& denier) {
      return witness && witness->are_pages_given_up_by(denier);
    };
    ASSIGN_OR_RETURN(store, PageStore::open(environment, of_store, source));
    io::run_task(environment, store_worker, [&] {
      witness = std::make_unique<LogWitness>(environment, options.cluster, options.directory,
                                             source.provenance(), [this, &source, self = options.listen] {
                                               log::Members keepers = source.keepers();
                                               if (keeper) keepers.push_back(self);
                                               return keepers;
                                             });
    });
    if (relay)
      relay->serve(
          *server,
          [this, &environment](Bytes request) { return answer_about_settings(environment, request); },
          [this](const std::string& record, Lsn end) { feed->add_backup(record, end); });
    store->serve(*server);
    server->accept_tunnels();
    return {};
  }

  // Leaves the limit that is in effect in `options`.
  Status open_log(io::Environment& environment, NodeOptions& options) {
    const LogSettings flags{options.proposes_log_limit ? options.log_limit_bytes : 0, options.archive};
    settings = std::make_unique<SettingsReplica>(environment.disk(), options.directory, flags,
                                                 options.log_limit_bytes);
    RETURN_IF_ERROR(log::Keeper::check(keeper_options(options)));
    RETURN_IF_ERROR(settings->load());
    const LogSettings in_effect = settings->in_effect();
    options.log_limit_bytes = in_effect.limit_bytes;
    ASSIGN_OR_RETURN(keeper, log::Keeper::open(environment, keeper_options(options)));
    feed = std::make_unique<ArchivingFeed>(environment, options.directory, store_options(options),
                                           keeper->feed(), *options.backup_hooks);
    // A wrong flag should show at once. A wrong setting can be changed only while the keepers run.
    const Status started = feed->start(settings->is_lost() ? std::nullopt : std::optional(in_effect.archive));
    if (settings->has_new_archive_flag()) RETURN_IF_ERROR(started);
    relay = std::make_unique<Relay>(environment, store_options(options), *feed);
    return {};
  }

  Result<std::string> answer_about_settings(io::Environment& environment, Bytes request) const {
    if (!request.empty()) {
      ASSIGN_OR_RETURN(const auto record, log::decode<SettingsRecord>(request, "settings"));
      settings->accept(record, [&](const LogSettings& in_effect) {
        io::run_task(environment, keeper_worker, [&] {
          feed->change(in_effect.archive, in_effect.limit_bytes);
          keeper->set_limit(in_effect.limit_bytes);
          relay->set_log_limit(in_effect.limit_bytes);
        });
      });
    }
    return log::encode(settings->report());
  }

  NodeId store_id{};  // Unless it keeps the log.
  io::Mutex checking_files;
  // Each uses the ones before it. A node has either a keeper and a relay, or a remote source.
  std::unique_ptr<SettingsReplica> settings;
  std::unique_ptr<log::Keeper> keeper;
  std::unique_ptr<ArchivingFeed> feed;
  std::unique_ptr<Relay> relay;
  std::unique_ptr<RemoteSource> remote;
  std::unique_ptr<LogWitness> witness;  // Only the store's worker touches it.
  std::unique_ptr<PageStore> store;
  std::unique_ptr<io::ChannelServer> server;
  std::optional<io::TaskGroup> confirming_trust;
};

bool Node::has_unused_log_directory(io::Disk& disk, const std::string& directory) {
  return log::Keeper::is_unused(disk, log_directory(directory));
}

Status Node::create(io::Environment& environment, const NodeOptions& options,
                    const std::vector<io::Address>& nodes, Lsn start) {
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, environment.disk().list(options.directory));
  if ((std::ranges::count(names, "log") > 0 &&
       !has_unused_log_directory(environment.disk(), options.directory)) ||
      (std::ranges::count(names, "pages") > 0 && start == Lsn{})) {
    return error(Code::already_exists, "{} already holds a storage node", options.directory);
  }
  log::TimelinePoint restored;
  if (start != Lsn{}) {
    ASSIGN_OR_RETURN(restored,
                     ManifestFiles::read_point(environment.disk(), pages_directory(options.directory)));
  }
  return log::Keeper::create(environment, keeper_options(options), nodes, start, restored.timeline);
}

Result<std::unique_ptr<Node>> Node::start(io::Environment& environment, const NodeOptions& options) {
  std::unique_ptr<Node> node(new Node(environment, std::make_unique<Parts>()));
  RETURN_IF_ERROR(
      io::run_task(environment, keeper_worker, [&] { return node->parts_->open(environment, options); }));
  return node;
}

Node::Node(io::Environment& environment, std::unique_ptr<Parts> parts)
    : environment_(environment), parts_(std::move(parts)) {}

Node::~Node() {
  io::run_task(environment_, keeper_worker, [&] { parts_.reset(); });
}

bool Node::is_admitted() const {
  if (parts_->keeper) return parts_->keeper->feed().admitted();
  const StoreFigures figures = store_figures();
  return figures.has_caught_up && figures.unsound_shards == 0;
}

StoreFigures Node::store_figures() const { return parts_->store->figures(); }
std::string Node::archive_trouble() const { return parts_->feed ? parts_->feed->trouble() : ""; }
io::Address Node::address() const { return parts_->server->address(); }
NodeId Node::id() const { return parts_->keeper ? parts_->keeper->id() : parts_->store_id; }
io::ChannelServer& Node::server() const { return *parts_->server; }
void Node::set_flusher_paused(bool paused) { parts_->store->set_flusher_paused(paused); }

std::string Node::settings_trouble() const {
  if (parts_->keeper && parts_->keeper->has_lost_a_segment())
    return "has had a file of its log removed or replaced; restart it while the others run, to copy the log";
  if (const std::string archive = archive_trouble(); !archive.empty())
    return "holds the log back, since " + archive;
  return parts_->settings ? parts_->settings->trouble() : "";
}

bool Node::lacks_a_led_keeper() const {
  return parts_->remote &&
         io::run_task(environment_, store_worker, [&] { return parts_->remote->lacks_a_led_keeper(); });
}

void Node::try_keepers(const std::vector<io::Address>& candidates) {
  if (parts_->remote)
    io::run_task(environment_, store_worker, [&] { parts_->remote->try_keepers(candidates); });
}

void Node::report(MetricsVisitor& visitor) const {
  if (parts_->keeper) parts_->keeper->report(visitor);
  if (parts_->relay) parts_->relay->report(visitor);
  parts_->store->report(visitor);
  visitor.gauge("archive_failing", "1 while the archive is full or cannot be written.",
                archive_trouble().empty() ? 0 : 1);
  if (!parts_->keeper) return;
  visitor.gauge("log_limit_bytes", "The cluster's limit on the log, as this keeper knows it.",
                static_cast<double>(parts_->settings->in_effect().limit_bytes));
  const std::optional<Lsn> archived = parts_->feed->archived();
  if (!archived) return;
  visitor.gauge("archive_lag_bytes", "Durable log that this node has not archived yet.",
                static_cast<double>(std::max(store_figures().applied, *archived) - *archived));
}

}  // namespace spillway::storage
