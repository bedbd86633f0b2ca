#include "cli/node/program_files.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <cstring>
#include <fstream>

#include "cli/node/memory_holder.h"
#include "cli/node/trial_guard.h"

namespace spillway::cli {
namespace {

using cluster::Program;
using cluster::VersionRecord;

constexpr io::Duration patience_with_files = std::chrono::seconds(60);

io::Descriptor open_program(const std::string& path) {
  return io::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

}  // namespace

Result<std::unique_ptr<ProgramFiles>> ProgramFiles::open(const Options& options) {
  ASSIGN_OR_RETURN(std::optional<Inheritance> inherited, take_inheritance());
  const bool is_guard = inherited && inherited->guarded != 0;
  if (is_guard) {
    if (!guard_trial(*inherited)) std::_Exit(EXIT_SUCCESS);
    spdlog::warn("the program on trial has ended or hung, so this one takes its place");
    if (!options.pid_file.empty()) std::ofstream(options.pid_file) << getpid() << '\n';
    inherited->guarded = 0;
    inherited->line_to_guard = -1;
  }
  std::unique_ptr<ProgramFiles> files(
      new ProgramFiles(options, inherited.value_or(Inheritance{.path = path_of_this_program()})));
  VersionRecord& record = files->inheritance_.record;
  if (!inherited) RETURN_IF_ERROR(files->start_afresh(options));
  files->is_heir_ = is_guard || files->inheritance_.follows_a_switch;
  if (is_guard) record.start_afresh(options.node, files->running_);
  // Whatever went wrong, the record must say what runs, or the node would switch again and again.
  (record.is_on_trial() ? record.candidate : record.current) = files->running_;
  return files;
}

ProgramFiles::ProgramFiles(const Options& options, Inheritance inheritance)
    : directory_(options.directory, options.node), inheritance_(std::move(inheritance)) {
  for (const auto& [id, descriptor] : inheritance_.programs)
    files_[id] = std::make_shared<io::Descriptor>(descriptor);
  if (!files_.contains(running_.id))
    files_[running_.id] = std::make_shared<io::Descriptor>(open_program("/proc/self/exe"));
}

Status ProgramFiles::start_afresh(const Options& options) {
  VersionRecord& record = inheritance_.record;
  Result<VersionRecord> loaded = directory_.load(options.cluster);
  if (!loaded.ok()) spdlog::warn("going on with the installed program: {}", loaded.status());
  record = loaded.ok() ? *std::move(loaded) : VersionRecord{.cluster = options.cluster};
  record.start_afresh(options.node, running_);
  if (record.current.id == running_.id) return {};

  const Result<File> file = file_of(record.current);
  Status failure = file.status();
  if (file.ok()) {
    spdlog::info("version {} is installed, but this node runs {} until `spillway upgrade`", running_.release,
                 record.current.release);
    list_files();
    failure = become((*file)->number(), inheritance_);
  }
  spdlog::warn("going on with the installed program, for want of {}: {}", record.current.release, failure);
  return {};
}

void ProgramFiles::list_files() {
  inheritance_.programs.clear();
  for (const auto& [id, file] : files_) inheritance_.programs[id] = file->number();
}

Result<ProgramFiles::File> ProgramFiles::file_of(const Program& program) {
  if (const auto held = files_.find(program.id); held != files_.end()) return held->second;
  io::Descriptor copy = directory_.open_copy(program);
  if (!copy.is_valid()) return error(Code::not_found, "it has no copy of version {}", program.release);
  return files_[program.id] = std::make_shared<io::Descriptor>(std::move(copy));
}

std::optional<io::DirectoryLock> ProgramFiles::take_lock_on(const std::string& directory) {
  std::optional<io::DirectoryLock> lock =
      io::DirectoryLock::inherit(io::Descriptor(std::exchange(inheritance_.directory_lock, -1)), directory);
  if (!lock) inheritance_.role_state.clear();
  return lock;
}

cluster::Bequest ProgramFiles::take_bequest() {
  cluster::Bequest bequest{.follows_a_switch = std::exchange(inheritance_.follows_a_switch, false),
                           .is_heir = is_heir_};
  absl::Base64Unescape(std::exchange(inheritance_.role_state, ""), &bequest.state);
  if (inheritance_.memory < 0) return bequest;
  const auto memory = memory::Segment::inherit(io::Descriptor(std::exchange(inheritance_.memory, -1)));
  if (memory.ok()) bequest.memory = *memory;
  return bequest;
}

// The call must own all that it touches.
template <typename Call>
std::invoke_result_t<Call> ProgramFiles::blocking(Call call) {
  const auto outcome = std::make_shared<std::optional<std::invoke_result_t<Call>>>();
  RETURN_IF_ERROR(calls_.run_or_give_up(patience_with_files, [outcome, call] { outcome->emplace(call()); }));
  return **outcome;
}

Result<Program> ProgramFiles::check(const File& file) {
  ASSIGN_OR_RETURN(const std::string printed, blocking([file] { return run_check(file->number()); }));
  const Result<Program> program =
      cluster::parse_json<Program>(printed.substr(printed.rfind('\n') + 1), "answer");
  if (program.ok() && *program && !program->release.empty()) return program;
  return error(Code::invalid_argument, "it does not answer as Spillway does");
}

Result<Program> ProgramFiles::try_installed() {
  const std::string& path = inheritance_.path;
  const auto file = std::make_shared<const io::Descriptor>(open_program(path));
  if (!file->is_valid()) return error(Code::not_found, "cannot read {}: {}", path, std::strerror(errno));
  Result<Program> program = check(file);
  if (!program.ok()) return program.status().with_context(path);
  files_[program->id] = file;
  return program;
}

Status ProgramFiles::try_out(const Program& program) {
  ASSIGN_OR_RETURN(const File file, file_of(program));
  const Result<Program> found = check(file);
  if (found.ok() && *found != program)
    return error(Code::conflict, "its copy of {} has been replaced", program.release);
  return found.ok() ? Status() : found.status().with_context("version " + program.release);
}

Status ProgramFiles::keep(const Program& program) {
  ASSIGN_OR_RETURN(const File file, file_of(program));
  return blocking([directory = directory_, program, file, installed = inheritance_.path] {
    return directory.keep(program, file->number(), installed);
  });
}

void ProgramFiles::keep_only_those_of(const VersionRecord& record) {
  std::erase_if(files_, [&](const auto& file) {
    return file.first != running_.id && file.first != record.current.id && file.first != record.previous.id &&
           file.first != record.candidate.id;
  });
  blocking([directory = directory_, record] {
    directory.keep_only_those_of(record);
    return Status();
  }).ignore();
}

Status ProgramFiles::save(const VersionRecord& record) {
  return blocking([directory = directory_, record] { return directory.save(record); });
}

void ProgramFiles::switch_over(const VersionRecord& record) {
  inheritance_.record = record;
  is_switch_due_ = true;
  kill(getpid(), switch_signal());
}

void ProgramFiles::end_trial() {
  for (const pid_t helper : std::exchange(inheritance_.helpers, {})) {
    kill(helper, SIGKILL);
    calls_.start([helper] { waitpid(helper, nullptr, 0); });  // Unbounded: nobody waits for that thread.
  }
}

void ProgramFiles::begin_switch(const std::shared_ptr<memory::Segment>& memory) {
  io::confine_this_thread(cores_).ignore();
  // A guard of an earlier trial is reaped by the next program, since no thread of ours lives to do that.
  for (const pid_t helper : inheritance_.helpers) kill(helper, SIGKILL);
  if (inheritance_.line_to_guard >= 0) close(std::exchange(inheritance_.line_to_guard, -1));
  inheritance_.memory =
      memory && memory->descriptor() >= 0 ? fcntl(memory->descriptor(), F_DUPFD_CLOEXEC, 0) : -1;
  file_of(record().wanted()).status().ignore();  // finish_switch() fails if it is missing.
  list_files();
  if (!record().is_on_trial()) return;
  if (const Status guarded = start_trial_guard(files_.at(running_.id)->number(), inheritance_); !guarded.ok())
    spdlog::warn("if the new program crashes, this node must be started again: {}", guarded);
}

Status ProgramFiles::finish_switch(Bytes role_state, const std::optional<io::DirectoryLock>& lock) {
  inheritance_.follows_a_switch = true;
  inheritance_.role_state = to_base64(role_state);
  inheritance_.directory_lock = lock ? lock->descriptor() : -1;
  ASSIGN_OR_RETURN(const File file, file_of(record().wanted()));
  if (const std::optional<pid_t> holder = start_memory_holder()) inheritance_.helpers.push_back(*holder);
  return become(file->number(), inheritance_).with_context("version " + record().wanted().release);
}

}  // namespace spillway::cli
