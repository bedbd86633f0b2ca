#include "pgwire/queries/pipeline_prefetcher.h"

#include "io/tasks/priority.h"
#include "pgwire/wire/inbox.h"

namespace spillway::pgwire {

void PipelinePrefetcher::look_through(Bytes messages) {
  Bytes rest = messages;
  size_t binds = 0;
  std::optional<Bytes> after_sync;
  while (binds < sql::statements_ahead) {
    const std::optional<Message> message = take_message(rest);
    if (!message) break;
    if (message->type == 'B') ++binds;
    if (message->type == 'S' && binds > 1) after_sync = rest;
  }
  if (binds == sql::statements_ahead && after_sync) rest = *after_sync;  // As PR4 in pipeline_runner.h.
  unseen_bytes_ = rest.size();
  has_fetched_ = binds > 1;  // A statement that is alone fetches its pages itself.
  if (!has_fetched_) return;

  messages.remove_suffix(rest.size());
  sql::Pipeline pipeline = sql::Pipeline::of_hints();
  Bytes last_parse;
  while (const std::optional<Message> message = take_message(messages)) {
    if (message->type == 'P') last_parse = message->body;
    if (message->type == 'B') add(message->body, last_parse, pipeline);
  }
  if (session_.fetch(pipeline)) io::UnitOfWork::preload_again();
}

// A driver that does not keep its statements sends a Parse before each Bind.
void PipelinePrefetcher::add(Bytes bind, Bytes last_parse, sql::Pipeline& pipeline) {
  BindRequest request;
  if (!has_memory_to_decode(bind) || !has_memory_to_decode(last_parse) || !request.decode(bind)) return;
  sql::Statement* statement = nullptr;
  if (ParseRequest parse;
      !last_parse.empty() && parse.decode(last_parse) && parse.statement == request.statement) {
    if (ParameterTypes types; !parse.resolve_types(types))
      statement = session_.find_prepared(parse.text, types);
  } else if (const auto* named = prepared_.statement(request.statement)) {
    statement = named->get();
  }
  if (statement == nullptr || statement->parameter_types().size() != request.parameters.size()) return;
  if (!pipeline.has_room_for(request.parameters.size())) {
    session_.fetch(pipeline);
    pipeline.clear();
  }
  if (pipeline.has_room_for(request.parameters.size())) pipeline.add(*statement, request.parameters);
}

}  // namespace spillway::pgwire
