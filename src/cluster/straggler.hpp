// A machine that has held the others back, and has had its work, or a part of it, taken away for now.
#pragma once

#include <string>

#include "core/machine.hpp"

namespace tidelock {

enum class Symptom : std::uint8_t {
  silence,  // Its peers stopped hearing it.
  network,  // Frames and credits were slow to pass between it and its peers.
  disk,     // It fell behind the other members of its logs.
  cores,    // Its nodes had frames and room, and took much longer over them than they used to.
};

struct Straggler {
  Incarnation incarnation = 0;  // An operator who has mended the machine restarts its agent, which clears this.
  Symptom symptom = Symptom::silence;
  std::uint8_t percent_kept = 0;  // Of its share of nodes. Only one that fell silent counts as down.
  std::uint8_t offences = 1;
  std::uint32_t unix_s = 0;  // When it was found.
  bool loses_heads = false;  // With a slow disk: even the logs that it leads were too much for it.
  TL_FIELDS(incarnation, symptom, percent_kept, offences, unix_s, loses_heads)
  bool operator==(const Straggler&) const = default;
  void check() const {
    well_formed(symptom <= Symptom::cores && percent_kept <= 100 && offences > 0, "an absurd straggler");
  }

  // It keeps every node, and the logs go on without its disk.
  bool loses_only_logs() const { return percent_kept == 100; }
  bool follows_no_log() const { return loses_only_logs() || percent_kept == 0; }
  bool leads_no_log() const { return loses_heads || percent_kept == 0; }
  const char* symptom_name() const;
  // What was done and why, to follow the machine's name.
  std::string describe() const;
};

}  // namespace tidelock
