#include "cli/commands/mistakes.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace spillway::cli {
namespace {

constexpr size_t most_slips = 2;

size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = std::exchange(diagonal, row[i]) + (letter == to[i - 1] ? 0 : 1);
      row[i] = std::min({replaced, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

std::string expectation(const std::string& word, const std::vector<std::string>& known) {
  const auto distance = [&](const std::string& candidate) { return edit_distance(word, candidate); };
  const std::string nearest = std::ranges::min(known, {}, distance);
  if (distance(nearest) <= most_slips) return fmt::format("did you mean {}?", nearest);
  return fmt::format("expected one of {}", fmt::join(known, ", "));
}

}  // namespace

std::string describe_unknown_word(const CLI::App& app) {
  const std::vector<std::string> unknown = app.remaining(true);
  if (unknown.empty()) return "";
  const std::string word = unknown.front().substr(0, unknown.front().find('='));
  std::vector<std::string> known;
  if (app.get_subcommands().empty()) {
    for (const CLI::App* command : app.get_subcommands({})) known.push_back(command->get_name());
    return fmt::format("{} is not a command; {}", word, expectation(word, known));
  }
  const CLI::App& command = *app.get_subcommands().front();
  for (const CLI::Option* flag : command.get_options(&CLI::Option::nonpositional)) {
    known.push_back(flag->get_name());
  }
  return fmt::format("{} is not a flag or setting of `{}`; {}", word, command.get_name(),
                     expectation(word, known));
}

std::string describe_empty_value(const std::vector<std::string>& arguments) {
  std::string_view previous = "spillway";
  for (const std::string& word : arguments) {
    if (word.empty()) return fmt::format("the value after {} is empty", previous);
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      return fmt::format("the value after {} is empty", word);
    previous = word;
  }
  return "";
}

}  // namespace spillway::cli
