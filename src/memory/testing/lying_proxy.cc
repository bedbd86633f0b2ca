#include "memory/testing/lying_proxy.h"

#include "base/testing/status_matchers.h"

namespace spillway::memory {

LyingProxy::LyingProxy(io::Environment& environment, const Options& options)
    : environment_(environment),
      options_(options),
      random_(environment.random()),
      server_(must(io::ChannelServer::listen(environment, options.listen, options.cluster))) {
  server_->serve_on(0, io::Service::memory, [this](io::Channel& primary) { relay(primary).ignore(); });
  for (const io::Service service : {io::Service::transfer_from_memory, io::Service::delivery}) {
    server_->serve_on(0, service,
                      [this, service](io::Channel& caller) { relay_transfers(caller, service).ignore(); });
  }
}

Status LyingProxy::relay_transfers(io::Channel& caller, io::Service service) {
  ASSIGN_OR_RETURN(const auto node, io::Channel::connect(environment_, options_.node, options_.cluster,
                                                         service, io::no_deadline));
  while (true) {
    ASSIGN_OR_RETURN(const io::Message message, caller.receive(io::no_deadline));
    RETURN_IF_ERROR(node->send(message, io::no_deadline));
    if (message.type == io::type_of(page::TransferMessage::page)) continue;
    ASSIGN_OR_RETURN(const io::Message answer, node->receive(io::no_deadline));
    RETURN_IF_ERROR(caller.send(answer, io::no_deadline));
  }
}

Status LyingProxy::relay(io::Channel& primary) {
  ASSIGN_OR_RETURN(const auto node, io::Channel::connect(environment_, options_.node, options_.cluster,
                                                         io::Service::memory, io::no_deadline));
  while (true) {
    ASSIGN_OR_RETURN(const io::Message request, primary.receive(io::no_deadline));
    RETURN_IF_ERROR(node->send(request, io::no_deadline));
    ASSIGN_OR_RETURN(io::Message answer, node->receive(io::no_deadline));
    Reply reply;
    if (answer.type == io::type_of(MessageKind::reply)) {
      if (!falsify(request.payload, answer, reply).ok()) break;
      answer = {answer.type, reply.payload, reply.copies};
    }
    RETURN_IF_ERROR(primary.send(answer, io::no_deadline));
  }
  while (primary.receive(io::no_deadline).ok()) {
  }
  return {};
}

Status LyingProxy::falsify(Bytes request, const io::Message& honest, Reply& reply) {
  Decoder operations(request);
  Decoder answers(honest.payload);
  Decoder copies(honest.attachment);
  Encoder payload(reply.payload);
  payload.put(answers.get<Occupancy>());
  while (const std::optional<Operation> operation = read_operation(operations)) {
    auto answer = answers.get<Answer>();
    Bytes copy = copies.get_raw(answer.copy_size);
    std::string told(copy);
    std::string image;
    if (operation->action == Action::fetch && answer.outcome == Outcome::done) {
      // Repeated for another fetch, an abridged slice would fail its checksum, and try no other check.
      told = copy = unabridged(*operation, copy, image);
      first_copies_.try_emplace(operation->page, copy);
      if (options_.lie == Lie::forgery) {
        told = forge(*operation, copy);
      } else if (random_.chance(share_of_lies)) {
        told = falsify(operation->page, copy);
      }
      previous_copy_ = copy;
    }
    answer.copy_size = static_cast<uint16_t>(told.size());
    if (told != copy) {
      ++lies_told_;
      if (options_.lie == Lie::silence) return error(Code::unavailable, "silent");
      if (options_.lie == Lie::nonsense) answer = load<Answer>(bytes_of(random_.next()).data());
    }
    payload.put(answer);
    reply.copies += told;
  }
  return {};
}

std::string LyingProxy::forge(const Operation& fetch, Bytes copy) const {
  const auto page = std::make_unique<page::Page>();
  CHECK(read_copy(fetch, copy, *page));
  options_.forger(*page);
  page->seal();
  if (copy.size() == page::page_bytes || !page->verify().ok()) return std::string(page->bytes());
  std::string image;
  page->write_image(image);
  return image;
}

std::string LyingProxy::falsify(PageId id, Bytes copy) {
  const std::string& first = first_copies_[id];
  std::string told(copy);
  switch (options_.lie) {
    case Lie::old_version:
      return first;
    case Lie::other_page:
      return previous_copy_;
    case Lie::half_written:
      return told.substr(0, told.size() / 2) + first.substr(first.size() / 2);
    case Lie::cut_short:
      return told.substr(0, random_.below(told.size()));
    case Lie::forgery:
      UNREACHABLE();
    case Lie::flipped_bit:
    case Lie::silence:
    case Lie::nonsense:
      told[random_.below(told.size())] ^= static_cast<char>(1 << random_.below(8));
      return told;
  }
  return told;
}

}  // namespace spillway::memory
