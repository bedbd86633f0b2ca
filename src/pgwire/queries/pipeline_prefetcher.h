// PipelinePrefetcher looks through the messages that have arrived and are not handled yet, and
// fetches the pages of the statements that they bind. It is for what one PipelineRunner cannot take whole,
// such as statements with a Parse between them. They too then wait for their misses together. It
// changes nothing that a client can see, and ignores what is malformed.
#pragma once

#include "pgwire/queries/prepared.h"

namespace spillway::pgwire {

class PipelinePrefetcher {
 public:
  PipelinePrefetcher(sql::Session& session, const Prepared& prepared)
      : session_(session), prepared_(prepared) {}

  void note_arrival() { unseen_bytes_ = SIZE_MAX; }
  // Call it before a message is taken. It goes on when those that it has seen have been handled.
  void keep_ahead(Bytes unread) {
    if (unread.size() <= unseen_bytes_) look_through(unread);
  }
  // Somebody else has asked for the pages of so many bytes at the beginning of `unread`.
  void note_fetch(Bytes unread, size_t bytes) {
    unseen_bytes_ = unread.size() - bytes;
    has_fetched_ = true;
  }
  // The first messages of `unread`, as far as it has asked for their pages.
  Bytes fetched_part_of(Bytes unread) const {
    return has_fetched_ && unread.size() > unseen_bytes_ ? unread.substr(0, unread.size() - unseen_bytes_)
                                                         : Bytes();
  }

 private:
  void look_through(Bytes messages);
  void add(Bytes bind, Bytes last_parse, sql::Pipeline& pipeline);

  sql::Session& session_;
  const Prepared& prepared_;
  size_t unseen_bytes_ = 0;  // At the end of what has arrived.
  bool has_fetched_ = false;
};

}  // namespace spillway::pgwire
