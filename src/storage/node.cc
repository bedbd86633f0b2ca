#include "storage/node.h"

#include "io/channel_server.h"
#include "io/run_task.h"
#include "log/keeper.h"
#include "storage/page_store.h"

namespace spillway::storage {
namespace {

constexpr size_t keeper_worker = 0;

log::KeeperOptions keeper_options(const NodeOptions& options) {
  return {.cluster = options.cluster,
          .directory = options.directory + "/log",
          .limit_bytes = options.log_limit_bytes,
          .cache_bytes = options.log_cache_bytes,
          .trust_disk = options.trust_disk,
          .timing = options.timing};
}

StoreOptions store_options(const NodeOptions& options) {
  return {.cluster = options.cluster,
          .directory = options.directory + "/pages",
          .log_limit_bytes = options.log_limit_bytes,
          .buffer_bytes = options.store_buffer_bytes,
          .slow_pages_per_second = options.slow_pages_per_second,
          .first_worker = keeper_worker + 1,
          .layout = options.layout};
}

}  // namespace

struct Node::Parts {
  Status open(io::Environment& environment, const NodeOptions& options) {
    // First, so that a second process with the same settings fails before it has touched a file.
    ASSIGN_OR_RETURN(server, io::ChannelServer::listen(environment, options.listen, options.cluster));
    ASSIGN_OR_RETURN(keeper, log::Keeper::open(environment, keeper_options(options)));
    ASSIGN_OR_RETURN(store, PageStore::open(environment, store_options(options), keeper->feed()));
    keeper->serve(*server);
    store->serve(*server);
    return {};
  }

  // Each uses the ones before it.
  std::unique_ptr<log::Keeper> keeper;
  std::unique_ptr<PageStore> store;
  std::unique_ptr<io::ChannelServer> server;
};

Status Node::create(io::Environment& environment, const NodeOptions& options,
                    const std::vector<io::Address>& nodes) {
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, environment.disk().list(options.directory));
  for (const char* part : {"log", "pages"}) {
    if (std::ranges::count(names, part) > 0) {
      return error(Code::already_exists, "{} already holds a storage node", options.directory);
    }
  }
  return log::Keeper::create(environment, keeper_options(options), nodes);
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

bool Node::is_admitted() const { return parts_->keeper->feed().admitted(); }
io::Address Node::address() const { return parts_->server->address(); }
void Node::set_flusher_paused(bool paused) { parts_->store->set_flusher_paused(paused); }

void Node::report(MetricsVisitor& visitor) const {
  parts_->keeper->report(visitor);
  parts_->store->report(visitor);
}

}  // namespace spillway::storage
