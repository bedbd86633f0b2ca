// Everything that Spillway stores, with the version that this program writes. CONTRIBUTING.md says how to change
// one. The file that each line names has the layout.
//   FM1. No byte of a format is stored before the cluster version that brought it is final, so that the program
//        before can read all that this one has written.
#pragma once

#include <cstdint>

#include "base/release.h"

namespace spillway::formats {

struct Format {
  uint32_t version = 0;
  ClusterVersion since = first_cluster_version;
  uint32_t previous = version;  // What is written until then.

  uint32_t to_write(const NodeVersions& node) const { return node.final >= since ? version : previous; }
};

// In a storage node's directory.
constexpr Format keeper_control{6};  // log/keeper/control_file.cc. It stands for the log's sectors too.
constexpr Format store_manifest{6};  // storage/files/manifest.cc. It stands for the store's runs too.
constexpr Format log_settings{1};    // storage/settings/settings_replica.cc
constexpr Format store_id{1};        // storage/placement/store_id.cc
constexpr Format backup_list{1};     // storage/feed/backup_list.cc
constexpr Format wrapped_key{1};     // io/master_key.cc. It stands for io/data_key.cc and the ciphers too.

// In the log and the pages. Redo has no number: each record says which form it has (page/redo.h).
constexpr Format page{2};           // page/page.cc
constexpr Format placement{2};      // storage/placement/placement.cc
constexpr Format list_of_trees{2};  // txn/trees/catalog.cc. It stands for keys, rows and long values too.
constexpr Format orders{2};         // cluster/orders/order.h

// In the catalog. What a stored expression computes is part of its format.
constexpr Format catalog{5};      // sql/catalog/records.cc
constexpr Format role{0x0d};      // sql/catalog/role.cc. These count down.
constexpr Format signed_head{1};  // sql/catalog/head.cc
constexpr Format change_feed{3};  // sql/feed/feed_record.cc

// Backups.
constexpr Format backup{5};   // backup/format/backup_file.cc
constexpr Format archive{4};  // backup/format/archive_format.h

// Elsewhere.
constexpr Format roster{2};         // cluster/registry/roster.h
constexpr Format kept_pages{1};     // memory/segment_layout.h
constexpr Format role_file{1};      // io/keyring.cc
constexpr Format local_cluster{1};  // cli/local/manifest.h

}  // namespace spillway::formats
