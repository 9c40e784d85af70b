// How the cluster lies in etcd.
//
//     cluster                   the machines, and the digest of each open run
//     index/NAME                a run's entry, with its digest if it is closed
//     runs/ID/plan-HASH         a run's plan, with the hashes of its logs
//     runs/ID/log-HASH          a log's layout, with the hashes of its older segments
//     runs/ID/segments-HASH     some hundreds of those
//     runs/ID/peaks-HASH        the plan's peaks, if it has any
//     runs/ID/page-HASH         a piece of any of those that is large, which then has only the pieces' hashes
//     terms/TERM                empty, and there only for the present term
//     blobs/  progress/  peaks/  events  pulse
//
// A run's records are a Merkle tree. A change writes only those that differ, in as many transactions as that takes,
// and comes into force in one instant, when `cluster` names the new root. So there is no limit to a run's history.
#pragma once

#include "cluster/cluster_map.hpp"
#include "core/store.hpp"

namespace tidelock {

inline constexpr const char* kClusterKey = "cluster";
// The coordinator writes here several times a second, to show that it lives.
inline constexpr const char* kPulseKey = "pulse";

using Records = std::map<std::string, Buffer>;  // By key.

std::string records_prefix(RunId run);
// An etcd that was put back to a snapshot gives out the same revisions again, so a swap by revision alone could succeed
// on another history. Each also requires this key.
std::string term_key(const History& history);
std::string progress_key(RunId run);
std::string peaks_key(RunId run);
inline bool is_named_by_hash(const std::string& key) { return key.starts_with("runs/"); }

// A value that only says where its pages are begins with a byte that MessagePack never uses.
inline bool is_paged(const Buffer& value) { return value.text().starts_with('\xC1'); }
inline Buffer mark_as_paged(const Buffer& value) { return Buffer('\xC1' + std::string(value.text())); }

// Adds the plan's records.
RecordHash to_records(const Plan& plan, Records& records);
// Without its machines. Nothing if a record is missing, or is not what its name says.
std::optional<Plan> from_records(RunId run, const RecordHash& digest, const Records& records);

}  // namespace tidelock
