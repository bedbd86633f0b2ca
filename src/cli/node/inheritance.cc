#include "cli/node/inheritance.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <link.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/codec.h"
#include "base/units.h"
#include "io/real/descriptor.h"

namespace spillway::cli {
namespace {

constexpr std::string_view inheritance_variable = "SPILLWAY_INHERITANCE";
constexpr auto time_for_a_check = std::chrono::seconds(20);

std::string path_of_descriptor(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

std::string content_of(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return std::move(text).str();
}

Status cannot_run(int cause) { return error(Code::io_error, "it cannot be run: {}", std::strerror(cause)); }

std::vector<int> descriptors_in(const Inheritance& inheritance) {
  std::vector<int> descriptors{inheritance.memory, inheritance.directory_lock, inheritance.line_to_guard};
  for (const auto& [id, descriptor] : inheritance.programs) descriptors.push_back(descriptor);
  std::erase(descriptors, -1);
  return descriptors;
}

// The arguments, environment and descriptors with which a program is to run. It is named by its descriptor, since
// its file may have been deleted.
class Launch {
 public:
  explicit Launch(int program)
      : path_(path_of_descriptor(program)),
        arguments_(absl::StrSplit(content_of("/proc/self/cmdline"), '\0')),
        descriptors_{program} {
    arguments_.pop_back();
    for (char** variable = environ; *variable != nullptr; ++variable) variables_.emplace_back(*variable);
  }

  void add_argument(std::string argument) { arguments_.push_back(std::move(argument)); }

  Status bequeath(const Inheritance& inheritance) {
    const std::string text = cluster::to_text(inheritance);
    const int file = inheritance_.emplace(memfd_create("spillway-inheritance", MFD_CLOEXEC)).number();
    if (write(file, text.data(), text.size()) != std::ssize(text)) return cannot_run(errno);
    variables_.push_back(fmt::format("{}={}", inheritance_variable, file));
    descriptors_.push_back(file);
    std::ranges::copy(descriptors_in(inheritance), std::back_inserter(descriptors_));
    return {};
  }

  Status exec() {
    for (const int descriptor : descriptors_) fcntl(descriptor, F_SETFD, 0);
    execve(path_.c_str(), pointers_to(arguments_).data(), pointers_to(variables_).data());
    return cannot_run(errno);
  }

  Result<pid_t> spawn(std::optional<int> output = std::nullopt) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    for (const int descriptor : descriptors_)
      posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
      if (output) posix_spawn_file_actions_adddup2(&actions, *output, stream);
    }
    pid_t child = 0;
    const int failure = posix_spawn(&child, path_.c_str(), &actions, nullptr, pointers_to(arguments_).data(),
                                    pointers_to(variables_).data());
    posix_spawn_file_actions_destroy(&actions);
    if (failure != 0) return cannot_run(failure);
    return child;
  }

 private:
  static std::vector<char*> pointers_to(std::vector<std::string>& words) {
    std::vector<char*> pointers;
    pointers.reserve(words.size() + 1);
    for (std::string& word : words) pointers.push_back(word.data());
    pointers.push_back(nullptr);
    return pointers;
  }

  const std::string path_;
  std::vector<std::string> arguments_;
  std::vector<std::string> variables_;
  std::vector<int> descriptors_;
  std::optional<io::Descriptor> inheritance_;
};

// The linker's hash of the program.
std::string find_build_id(const dl_phdr_info& program) {
  for (const ElfW(Phdr) & segment : std::span(program.dlpi_phdr, program.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    Decoder notes({reinterpret_cast<const char*>(program.dlpi_addr + segment.p_vaddr), segment.p_memsz});
    while (!notes.at_end()) {
      const auto note = notes.get<ElfW(Nhdr)>();
      const Bytes owner = notes.get_raw(round_up(note.n_namesz, sizeof note.n_namesz));
      const Bytes content = notes.get_raw(round_up(note.n_descsz, sizeof note.n_descsz));
      if (note.n_type == NT_GNU_BUILD_ID && owner.starts_with("GNU"))
        return absl::BytesToHexString(std::string(content));
    }
  }
  return std::string(release_name);
}

}  // namespace

Result<std::optional<Inheritance>> take_inheritance() {
  const char* const number = std::getenv(std::string(inheritance_variable).c_str());
  int descriptor = -1;
  if (number == nullptr || !absl::SimpleAtoi(number, &descriptor)) return std::optional<Inheritance>();
  unsetenv(std::string(inheritance_variable).c_str());
  const io::Descriptor file(descriptor);
  ASSIGN_OR_RETURN(Inheritance inheritance, cluster::parse_json<Inheritance>(
                                                content_of(path_of_descriptor(descriptor)), "inheritance"));
  for (const int inherited : descriptors_in(inheritance)) fcntl(inherited, F_SETFD, FD_CLOEXEC);
  // Or `ps` would show the number of a descriptor.
  prctl(PR_SET_NAME, std::filesystem::path(inheritance.path).filename().c_str());
  return std::optional(std::move(inheritance));
}

Status become(int program, const Inheritance& inheritance) {
  Launch launch(program);
  RETURN_IF_ERROR(launch.bequeath(inheritance));
  return launch.exec();
}

Result<pid_t> spawn_heir(int program, const Inheritance& inheritance) {
  Launch launch(program);
  RETURN_IF_ERROR(launch.bequeath(inheritance));
  return launch.spawn();
}

Result<std::string> run_check(int program) {
  const io::Descriptor output(memfd_create("spillway-check", MFD_CLOEXEC));
  Launch launch(program);
  launch.add_argument("--check");
  ASSIGN_OR_RETURN(const pid_t child, launch.spawn(output.number()));
  int status = 0;
  const auto deadline = std::chrono::steady_clock::now() + time_for_a_check;
  while (waitpid(child, &status, WNOHANG) == 0) {
    if (std::chrono::steady_clock::now() > deadline) kill(child, SIGKILL);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  std::string printed(absl::StripAsciiWhitespace(content_of(path_of_descriptor(output.number()))));
  if (status == 0) return printed;
  if (WIFSIGNALED(status))
    return error(Code::invalid_argument, "it was ended by signal {}", WTERMSIG(status));
  return error(Code::invalid_argument, "it exits with {}: {:.1000}", WEXITSTATUS(status), printed);
}

std::string path_of_this_program() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel gives the address as a number.
  return std::filesystem::absolute(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
}

cluster::Program this_program() {
  cluster::Program program{.release = std::string(release_name), .version = cluster_version};
  dl_iterate_phdr(
      [](dl_phdr_info* first, size_t, void* id) {
        *static_cast<std::string*>(id) = find_build_id(*first);
        return 1;
      },
      &program.id);
  return program;
}

}  // namespace spillway::cli
