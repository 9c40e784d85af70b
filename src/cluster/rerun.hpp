// Pins, audits and replays, as data. A re-run is a run like any other, but for three things: its feeds are another
// run's logs, it starts from another run's checkpoint, and it gives way to live runs. A replay saves its outputs. An
// audit saves nothing, and compares instead.
#pragma once

#include <optional>
#include "core/position.hpp"

#include "cluster/compared.hpp"
#include "core/codec.hpp"
#include "core/machine.hpp"
#include "core/round_set.hpp"

namespace tidelock {

// The pin of a guest whose input a pin on its host keeps; see coordinator/runs/guest_pins.hpp.
struct PinOwner {
  RunId guest = 0;
  Position made;
  std::string pin;
  TL_FIELDS(guest, made, pin)
  bool operator==(const PinOwner&) const = default;
};

// Rounds of a run that retention leaves alone.
struct Pin {
  // What the host keeps for a guest's.
  enum class Input : std::uint8_t {
    by_name,  // It was stored before pins had owners. The host's is named GUEST-PIN.
    held,
    let_go,
  };
  Rounds span;               // As asked for.
  Rounds held;               // From the checkpoint before it to the one after.
  std::optional<Round> cut;  // That first one, unless it had been trimmed.
  bool leased = false;       // It lapses unless it is asked for again and again.
  RoundSet unrecorded;       // Stretches within it of which no disk had a record, when all disks were last seen.
  Position made;             // The stamp of the plan that first had it.
  Input input = Input::by_name;
  std::optional<PinOwner> owner;
  TL_FIELDS(span, held, cut, leased, unrecorded, made, input, owner)
  bool operator==(const Pin&) const = default;
};

inline Round last_of(const std::vector<Round>& cuts) { return cuts.empty() ? 0 : std::ranges::max(cuts); }

struct Rerun {
  RunId source = 0;  // Whose checkpoint it starts from, and an audit compares with.
  std::string source_name;
  RunId feeds = 0;  // The same, unless that is itself a replay.
  bool audit = false;
  Rounds span;              // Of the outputs.
  Rounds asked;             // With 0 or kForever for an end that was left to the planner.
  std::vector<Round> cuts;  // By part. They are all the same, unless they are where its source began.
  bool blank = true;        // It starts there with new stages, and needs no checkpoint.
  std::vector<Round> ends;  // By node. The source has acknowledged all the input that they take.
  Rounds held;              // Of the source's rounds, while it is under way.
  std::uint32_t seat = 0;   // How many machines along its nodes are placed, to be clear of others that run beside it.
  bool other_code = false;  // It was asked to use other built-in stages, which are no part of a graph's meaning.
  RunId host = 0;           // Of `feeds`, if that is a guest.
  std::uint32_t seats = 0;  // How many machines from `seat` on it is first placed on, or 0 for all.
  Round input_end = kForever;  // It reads no feed from there on. Outputs go further, by what the links hold.
  Round begins = 0;            // See graph/late_start.hpp. It is the source's, if that one's checkpoints fit.
  TL_FIELDS(source, source_name, feeds, audit, span, asked, cuts, blank, ends, held, seat, other_code, host, seats,
            input_end, begins)
  bool operator==(const Rerun&) const = default;
  // Whether it goes back to that cut by its source's record. A replay has its own for those after its first.
  bool borrows_record(Round at) const { return audit || at <= cut(); }
  Round cut() const { return last_of(cuts); }
  void check() const {
    well_formed(cut() < kForever && begins < kForever && span.end <= kForever && (blank || cut() > 0),
                "an absurd re-run");
  }
};

struct Discrepancy {
  // In the order in which they show within a round.
  enum class Kind : std::uint8_t {
    frames,  // The node wrote other bytes.
    output,  // One of its outputs has other bytes.
    state,   // Its snapshot after that round differs.
  };
  Round round = 0;
  Kind kind = Kind::frames;
  NodeId node = 0;
  TL_FIELDS(round, kind, node)
  auto operator<=>(const Discrepancy&) const = default;
};

// What an audit has found so far.
struct Findings {
  // A frame takes at least a round to reach another node, so the node that differs first had the same inputs as before.
  std::optional<Discrepancy> first;
  Compared compared;  // As of its last rewind, or its end.
  TL_FIELDS(first, compared)
  bool operator==(const Findings&) const = default;

  void add(const Discrepancy& difference) { first = std::min(first.value_or(difference), difference); }
  void add(const Findings& other) {
    if (other.first) add(*other.first);
    compared.add(other.compared);
  }
};

// The checkpoints that a run keeps.
struct KeptCheckpoints {
  Round stride = 1;
  Round depth = 0;                 // How far beyond a cut the deepest node is at it.
  RoundSet stretches;              // Those whose ends every node has a record of, on a machine that is up.
  std::optional<Round> blank = 0;  // The cut at which the run began, unless that took a checkpoint.
  std::vector<Round> first;        // By part: the checkpoint that it took, if a machine that is up has that.
  Round first_outputs = 0;         // The first round that every output has from that one, as its archive counts.
  TL_FIELDS(stride, depth, stretches, blank, first, first_outputs)
  void check() const { well_formed(stride > 0, "a stride of nothing"); }

  // The first round of a span that starts from that cut.
  Round first_round(Round cut) const;
  // The latest cut from which every output has `round`, and the earliest that is not before `cut`.
  std::optional<Round> before(Round round) const;
  std::optional<Round> from(Round cut) const;
  // By part, for a cut that one of those has given.
  std::vector<Round> cuts_at(Round cut, std::size_t parts) const;
  // The cut that ends the last stretch of a span, and all that a run must keep to go from one cut to that.
  Round after(Round end) const { return std::min(kForever, (end + stride - 1) / stride * stride); }
  Rounds held(Round cut, Round end) const { return {cut, std::min(kForever, after(end) + depth + 1)}; }
};

}  // namespace tidelock
