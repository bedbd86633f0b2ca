// For a backup in a bucket, each store writes its pieces there itself, so that the pages pass through no other
// machine (R13). The command orders them one by one.
//   PU1. The store uses its own endpoint and credentials. An order names only a bucket and a place in it.
//   PU2. It writes only pieces, and only under a name that has never been used (BO2).
//   PU3. The piece appears only if the command has accepted the store's history, before and after the pages were
//        read (PV2). And it does not appear if another has taken its name by then, so a store that was frozen
//        cannot put pages from after the end into a finished backup (BL2).
//   PU4. The store refuses unless it has the command's master key, if that has one.
#pragma once

#include "backup/copy/piece_download.h"
#include "io/channel/channel_server.h"

namespace spillway::backup {

// `place` is the Location of the piece's directory. Returns how many bytes of pages the store has written.
Result<uint64_t> order_upload(io::Environment& environment, const io::Address& store,
                              const std::string& place, const PieceDownload& piece,
                              const storage::Peers::Vet& vet);

// On a storage node, until the server stops.
void serve_uploads(io::Environment& environment, io::ChannelServer& server, size_t worker, ClusterId cluster,
                   const io::Address& self);

}  // namespace spillway::backup
