#include "spillway/embedded.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <filesystem>
#include <optional>
#include <vector>

#include "io/real/directory_lock.h"
#include "io/real/environment.h"
#include "spillway/database.h"
#include "storage/node.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;

// The kernel keeps the files of a killed process for a moment.
constexpr io::Duration patience_with_the_lock = 3s;
constexpr io::Duration patience_with_recovery = 10min;
// They come first, and run no bodies. One that computes would keep the keeper from answering.
constexpr size_t storage_workers = storage::Node::recommended_workers;

Status check_embedded_options(const EmbeddedOptions& options) {
  if (options.workers < 1 || options.workers > 256)
    return {Code::invalid_argument, "expected 1 to 256 workers"};
  if (options.cache_bytes < 4 * MiB) return {Code::invalid_argument, "expected a cache of at least 4 MiB"};
  return {};
}

// Under another name first, so that a crash leaves a whole database or none.
Status create_unless_there(io::Environment& environment, const std::string& directory,
                           storage::NodeOptions node) {
  io::Disk& disk = environment.disk();
  if (Status listed = disk.list(node.directory).status(); !listed.is(Code::not_found)) return listed;
  const std::string finished = std::exchange(node.directory, node.directory + ".new");
  if (Status made = storage::Node::create(environment, node, {node.listen}); !made.is(Code::already_exists))
    RETURN_IF_ERROR(made);
  RETURN_IF_ERROR(disk.rename(node.directory, finished));
  return disk.sync_directory(directory);
}

}  // namespace

struct EmbeddedDatabase::Parts {
  explicit Parts(size_t workers)
      : environment({.workers = storage_workers + workers,
                     .has_reserved_worker = true,
                     .has_private_network = true,
                     .thread_name = "spillway"}),
        calls(workers) {}

  Status start(const std::string& directory, const EmbeddedOptions& options) {
    RETURN_IF_ERROR(environment.disk().create_directories(directory));
    ASSIGN_OR_RETURN(io::DirectoryLock taken,
                     io::DirectoryLock::take(directory, io::after(patience_with_the_lock)));
    lock.emplace(std::move(taken));
    // Nobody else can reach it, so all embedded databases have the same id and address.
    const storage::NodeOptions own{.cluster = ClusterId{1},
                                   .listen = {"127.0.0.1", 1},
                                   .directory = directory + "/storage",
                                   .log_limit_bytes = options.log_limit_bytes};
    RETURN_IF_ERROR(create_unless_there(environment, directory, own));
    ASSIGN_OR_RETURN(node, storage::Node::start(environment, own));
    const DatabaseOptions engine{.cluster = own.cluster,
                                 .storage_nodes = {own.listen},
                                 .local_cache_bytes = options.cache_bytes,
                                 .temporary_directory = directory};
    ASSIGN_OR_RETURN(database, Database::open(environment, engine, io::after(patience_with_recovery)));
    return {};
  }

  std::optional<io::DirectoryLock> lock;
  io::RealEnvironment environment;
  std::unique_ptr<storage::Node> node;
  std::unique_ptr<Database> database;
  std::vector<std::atomic<size_t>> calls;  // That are under way, on each worker for bodies.
};

EmbeddedDatabase::EmbeddedDatabase(const EmbeddedOptions& options)
    : parts_(std::make_unique<Parts>(options.workers)) {}

EmbeddedDatabase::~EmbeddedDatabase() {
  parts_->environment.run([this] {
    parts_->database.reset();
    parts_->node.reset();
  });
}

Result<std::unique_ptr<EmbeddedDatabase>> EmbeddedDatabase::open(const std::string& directory,
                                                                 const EmbeddedOptions& options) {
  RETURN_IF_ERROR(check_embedded_options(options));
  std::unique_ptr<EmbeddedDatabase> opened(new EmbeddedDatabase(options));
  Parts& parts = *opened->parts_;
  // The program may change its working directory later.
  std::error_code failure;
  const std::string path = std::filesystem::absolute(directory, failure);
  if (failure) return error(Code::invalid_argument, "the directory '{}': {}", directory, failure.message());
  RETURN_IF_ERROR(parts.environment.run([&] { return parts.start(path, options); }));
  return opened;
}

Status EmbeddedDatabase::run(const std::function<Status(Database&)>& work) {
  Status outcome;
  std::exception_ptr thrown;
  const auto calls =
      std::ranges::min_element(parts_->calls, {}, [](const auto& count) { return count.load(); });
  ++*calls;
  const absl::Cleanup leave = [calls] { --*calls; };
  io::run_task(parts_->environment, storage_workers + (calls - parts_->calls.begin()), [&] {
    try {
      outcome = work(*parts_->database);
    } catch (...) {
      thrown = std::current_exception();
    }
  });
  if (thrown) std::rethrow_exception(thrown);
  return outcome;
}

Status EmbeddedDatabase::transact(const std::function<Status(Transaction&)>& body,
                                  const TransactionOptions& options) {
  return run([&](Database& database) {
    while (true) {
      Transaction transaction(database);
      Status outcome = transaction.begin(options);
      if (outcome.ok()) outcome = body(transaction);
      if (outcome.ok()) outcome = transaction.commit();
      if (!outcome.is(Code::conflict) && !outcome.is(Code::deadlock)) return outcome;
    }
  });
}

}  // namespace spillway
