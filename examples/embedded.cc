// Opens a database in a directory, and counts how often it has been run there.
#include <spillway/embedded.h>

#include <iostream>

int main(int count, char** arguments) {
  const auto database = spillway::EmbeddedDatabase::open(count > 1 ? arguments[1] : "counter");
  std::string runs;
  const auto count_this_run = [&](spillway::Transaction& transaction) {
    const spillway::Result<bool> found = transaction.get(spillway::first_tree, "runs", runs);
    if (!found.ok()) return found.status();
    runs = std::to_string(*found ? std::stol(runs) + 1 : 1);
    return transaction.put(spillway::first_tree, "runs", runs);
  };
  const spillway::Status outcome = database.ok() ? (*database)->transact(count_this_run) : database.status();
  std::cout << (outcome.ok() ? "run " + runs : outcome.to_string()) << '\n';
  return outcome.ok() ? 0 : 1;
}
