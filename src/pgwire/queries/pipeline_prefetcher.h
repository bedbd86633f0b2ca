// PipelinePrefetcher looks through the messages that have arrived and are not handled yet, and starts to
// fetch the pages of the statements that they bind. A pipeline then waits for its misses together, and before
// it holds any lock. It changes nothing that a client can see, and ignores what is malformed.
#pragma once

#include <vector>

#include "base/preload.h"
#include "pgwire/queries/prepared.h"

namespace spillway::pgwire {

class PipelinePrefetcher {
 public:
  PipelinePrefetcher(sql::Session& session, const Prepared& prepared)
      : session_(session), prepared_(prepared) {}

  void preload() const { preload_buffer(bind_.parameters); }
  void note_arrival() { unseen_bytes_ = SIZE_MAX; }
  // Call it before each message is taken. It goes on when those that it has seen have been handled.
  void keep_ahead(Bytes unread) {
    if (unread.size() <= unseen_bytes_) look_through(unread);
  }

 private:
  void look_through(Bytes messages);
  void prefetch(Bytes bind, Bytes last_parse);

  sql::Session& session_;
  const Prepared& prepared_;
  size_t unseen_bytes_ = 0;  // At the end of what has arrived.
  ParseRequest parse_;
  BindRequest bind_;
  std::vector<sql::Type> types_;
};

}  // namespace spillway::pgwire
