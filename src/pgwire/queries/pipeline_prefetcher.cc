#include "pgwire/queries/pipeline_prefetcher.h"

#include <absl/cleanup/cleanup.h>

#include "pgwire/wire/inbox.h"

namespace spillway::pgwire {

void PipelinePrefetcher::look_through(Bytes messages) {
  Bytes last_parse;
  for (size_t binds = 0; binds < sql::statements_ahead;) {
    const std::optional<Message> message = take_message(messages);
    if (!message) break;
    if (message->type == 'P') last_parse = message->body;
    // The first statement is about to fetch its pages itself.
    if (message->type == 'B' && ++binds > 1) prefetch(message->body, last_parse);
  }
  unseen_bytes_ = messages.size();
}

// A driver that does not keep its statements sends a Parse before each Bind.
void PipelinePrefetcher::prefetch(Bytes bind, Bytes last_parse) {
  if (!has_memory_to_decode(bind) || !has_memory_to_decode(last_parse)) return;
  const absl::Cleanup shrink = [this] {
    bind_.shrink();
    parse_.shrink();
    release_if_large(types_);
  };
  if (!bind_.decode(bind)) return;
  if (!last_parse.empty() && parse_.decode(last_parse) && parse_.statement == bind_.statement) {
    if (!parse_.resolve_types(types_)) session_.prefetch(parse_.text, types_, bind_.parameters);
  } else if (const auto* statement = prepared_.statement(bind_.statement)) {
    session_.prefetch(**statement, bind_.parameters);
  }
}

}  // namespace spillway::pgwire
