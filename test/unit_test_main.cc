// The main() of every program of GoogleTest cases. It lets `make test` leave out what a sanitizer would spend
// its time on in vain (journal/quick-tests.md). Without these variables every test runs.
//
//   SPILLWAY_WRITE_THREAD_USE=FOLDER  Each process writes there which of its tests had a second thread.
//   SPILLWAY_READ_THREAD_USE=FOLDER   The tests that passed on one thread are left out, since they can have
//                                     no race. Nobody marks them, so a new test cannot be forgotten.
//   SPILLWAY_FEWER_SEEDS=1            A test that is instantiated as `Seeds` gets a quarter of its seeds.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

// A sanitizer has a pthread_create() of its own.
#define SPILLWAY_SEES_NEW_THREADS (!__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer))

namespace {

namespace fs = std::filesystem;

std::atomic<bool> has_second_thread = false;

std::string name_of(const testing::TestInfo& test) {
  return std::string(test.test_suite_name()) + "." + test.name();
}

class ThreadUseWriter : public testing::EmptyTestEventListener {
 public:
  explicit ThreadUseWriter(const fs::path& folder) {
    fs::create_directories(folder);
    file_.open(folder / std::to_string(getpid()), std::ios::app);
  }

  // A thread that an earlier test has left behind may work for this one too.
  void OnTestStart(const testing::TestInfo&) override {
    has_second_thread = std::distance(fs::directory_iterator("/proc/self/task"), {}) > 1;
  }

  void OnTestEnd(const testing::TestInfo& test) override {
    const bool passed_alone = SPILLWAY_SEES_NEW_THREADS && test.result()->Passed() && !has_second_thread;
    file_ << name_of(test) << (passed_alone ? " alone" : " threads") << std::endl;
  }

 private:
  std::ofstream file_;
};

void leave_out(const std::vector<std::string>& tests) {
  std::string filter = GTEST_FLAG_GET(filter);
  if (filter.find('-') == std::string::npos) filter += '-';
  for (const std::string& name : tests) filter += ":" + name;
  GTEST_FLAG_SET(filter, filter);
}

// A test may have run more than once, as those of io_test do with io_uring and with epoll.
std::vector<std::string> single_threaded_tests(const fs::path& folder) {
  std::map<std::string, bool> had_threads;
  std::error_code nothing_is_known;
  for (const fs::path& path : fs::directory_iterator(folder, nothing_is_known)) {
    std::ifstream file(path);
    for (std::string name, use; file >> name >> use;) had_threads[name] |= use != "alone";
  }
  std::vector<std::string> tests;
  for (const auto& [name, threads] : had_threads) {
    if (!threads) tests.push_back(name);
  }
  return tests;
}

std::vector<std::string> later_seeds() {
  std::map<std::string, std::vector<std::string>> cases_of_test;
  const testing::UnitTest& program = *testing::UnitTest::GetInstance();
  for (int i = 0; i < program.total_test_suite_count(); ++i) {
    const testing::TestSuite& suite = *program.GetTestSuite(i);
    for (int j = 0; j < suite.total_test_count(); ++j) {
      const std::string name = name_of(*suite.GetTestInfo(j));
      if (name.starts_with("Seeds/")) cases_of_test[name.substr(0, name.rfind('/'))].push_back(name);
    }
  }
  std::vector<std::string> later;
  for (const auto& [test, cases] : cases_of_test) {
    later.insert(later.end(), cases.begin() + (cases.size() + 3) / 4, cases.end());
  }
  return later;
}

}  // namespace

#if SPILLWAY_SEES_NEW_THREADS
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                              void* argument) noexcept {
  static const auto create = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  has_second_thread = true;
  return create(thread, attributes, body, argument);
}
#endif

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  if (const char* folder = std::getenv("SPILLWAY_WRITE_THREAD_USE")) {
    testing::UnitTest::GetInstance()->listeners().Append(
        new ThreadUseWriter(fs::path(folder) / program_invocation_short_name));
  }
  if (const char* folder = std::getenv("SPILLWAY_READ_THREAD_USE")) {
    leave_out(single_threaded_tests(fs::path(folder) / program_invocation_short_name));
  }
  if (std::getenv("SPILLWAY_FEWER_SEEDS") != nullptr) leave_out(later_seeds());
  return RUN_ALL_TESTS();
}
