#include "cluster/witnesses/backup_head.h"

#include <algorithm>

#include "cluster/witnesses/quorum.h"
#include "cluster/witnesses/witness.h"
#include "io/tasks/signal.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_to_hear_all = std::chrono::seconds(5);

std::string signer_of_database_nodes(io::Environment& environment) {
  const std::optional<io::Keyring>& keyring = environment.credentials().keyring;
  return keyring ? std::string(bytes_of(keyring->signing_key_of(io::Principal::database))) : "";
}

}  // namespace

Result<std::string> find_head_for_backup(io::Environment& environment, ClusterId cluster,
                                         const std::vector<io::Address>& keepers,
                                         const std::vector<io::Address>& etcd, const log::Lineage& lineage) {
  if (!environment.credentials().keyring) return std::string();
  const WitnessQuorum quorum{lineage, signer_of_database_nodes(environment)};
  std::vector<WitnessAnswer> answers(keepers.size(), {.kind = WitnessKind::keeper});
  answers.push_back({.kind = WitnessKind::etcd});
  std::vector<std::string> held(answers.size());
  size_t unfinished = answers.size();
  io::Signal changed;
  const auto ask = [&](size_t index) {
    const bool is_keeper = index < keepers.size();
    const std::unique_ptr<WitnessClient> client =
        is_keeper
            ? WitnessClient::of_node(environment, cluster, keepers[index], io::Service::witness_in_storage)
            : WitnessClient::of_etcd(environment, cluster, etcd);
    // After each failure, etcd's client turns to another member.
    for (size_t tries = is_keeper ? 1 : etcd.size(); tries > 0 && !answers[index].has_answered; --tries) {
      Result<std::string> answer = client->exchange("");
      if (answer.ok()) answers[index].note(held[index] = *std::move(answer));
    }
    --unfinished;
    changed.notify();
  };
  io::TaskGroup tasks(environment);
  for (size_t index = 0; index < answers.size(); ++index)
    tasks.spawn([&ask, index] { ask(index); }, io::StackSize::large);
  changed.wait_until(io::after(time_to_hear_all), [&] { return unfinished == 0 || quorum.is_proof(answers); })
      .ignore();
  tasks.cancel_and_join();

  const auto heard =
      std::count_if(answers.begin(), answers.end() - 1, std::mem_fn(&WitnessAnswer::has_answered));
  if (2 * heard <= std::ssize(keepers))
    return error(Code::unavailable, "too few keepers have shown their signed head");
  const sql::Testimony testimony = quorum.weigh(answers);
  const std::optional<sql::Head>& wanted = testimony.newest ? testimony.newest : testimony.restored;
  for (size_t index = 0; index < answers.size() && wanted; ++index) {
    const std::string& text = answers[index].restored ? answers[index].restored->head : held[index];
    const std::optional<sql::Head> head = head_in(text);
    if (head && head->signer == wanted->signer && head->counter == wanted->counter) return text;
  }
  return std::string();
}

Status leave_head_of_backup(io::Environment& environment, const std::string& node_directory, Bytes head) {
  const RestoredHead restored{std::string(head), signer_of_database_nodes(environment)};
  return environment.disk().replace_file(path_of_head(node_directory), restored.encode());
}

}  // namespace spillway::cluster
