// Where a segment ends: the one decision in the system that needs agreement. model/ has it in Promela.
//
// The end must be at or beyond every acknowledged round. A head that has run since the epoch opened, and has stopped,
// knows where that is. Without it, the members are asked. An acknowledged round is on w of the n, so one that
// n - w + 1 of them lack was never acknowledged, and nor was any after it.
//
// That holds if they really remember. A process that has run since the epoch opened does. One that has restarted may
// have an old or an empty disk and cannot tell, so as many of their denials are set aside as disks may have failed.
//
// A member that is merely away is no failed disk, so it takes nothing from that allowance. After a power cut that would
// mostly leave a coded feed waiting for it, over a last batch that too few have to read it, and too few lack to deny
// it. So a head acknowledges a coded round only once all n have it, or else once w have synced a mark that says that it
// need not wait for that (log/witness.hpp). Where enough members show that there was no such mark, one denial will do.
//
// After a recovery, etcd may have lost a seal that took in rounds which were never acknowledged, and readers may have
// had them. So no process's word ends the segment short of what can be read, and the head's is one word like another.
#pragma once

#include "log/coverage.hpp"
#include "log/holding.hpp"

namespace tidelock {

struct Testimony {
  const Holding* holding = nullptr;  // Null unless the member has fenced the tail.
  bool same_process = false;
  bool same_disk = false;
  bool outlived_etcd = false;  // It would be the same process, but that a recovery has taken its role.
  bool is_forgotten = false;   // The operator has said that it is lost, and not merely away.
};

// What is taken on trust, beyond what the members prove.
enum class Trust : std::uint8_t {
  none,
  operator_,  // That nothing was acknowledged beyond what can be read.
};

// The last rounds, which may not have been acknowledged, and so must be brought onto enough machines before anybody is
// given them; the segment ends where they do. Nothing if the members do not prove an end.
// `committed` is a lower bound known from elsewhere, and `readable` is what the members and their helpers can decode.
std::optional<Rounds> choose_end(const LogLayout& log, std::span<const Testimony> members, const RoundSet& readable,
                                 Round committed, Trust trust);

}  // namespace tidelock
