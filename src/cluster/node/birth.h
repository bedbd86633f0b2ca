// Birth says where the log stood when a page store first ran on its directory. A directory cannot change its
// address, so the two identify it under any name, and tell whether it was there when an order ended (OB6).
// It is kept in the directory. One that an older version or a restore has made counts as born at zero.
#pragma once

#include <optional>
#include <string>

#include "cluster/registry/node_record.h"
#include "storage/node.h"

namespace spillway::cluster {

class Birth {
 public:
  // Before the store starts, since afterwards no directory looks new.
  static Result<Birth> open(io::Environment& environment, const storage::NodeOptions& options);

  // Until the keepers have told the moment, which is zero meanwhile.
  bool is_pending() const { return note_.is_pending; }
  Moment moment() const { return note_.moment; }
  // None while it is pending, or if the note is damaged or another cluster's: the directory may then be
  // young.
  std::optional<Lsn> known_position() const;
  // Asks once, if it is pending.
  Status learn_from(storage::Node& node);

 private:
  struct Note {
    ClusterId cluster{};
    bool is_pending = false;
    Moment moment;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Note, cluster, is_pending, moment)
  };

  Birth(io::Environment& environment, std::string path) : environment_(environment), path_(std::move(path)) {}
  Status save(const Note& note);

  io::Environment& environment_;
  std::string path_;
  Note note_;
  bool is_in_doubt_ = false;
};

}  // namespace spillway::cluster
