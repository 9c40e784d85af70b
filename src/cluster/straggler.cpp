#include "cluster/straggler.hpp"

#include <fmt/format.h>

#include <array>

namespace tidelock {

const char* Straggler::symptom_name() const {
  return std::array{"silence", "network", "disk", "cores"}.at(static_cast<std::size_t>(symptom));
}

std::string Straggler::describe() const {
  constexpr std::array kReasons{"it fell silent", "frames were slow to get to and from it",
                                "it fell behind in storing its share of the logs",
                                "its nodes took much longer over their rounds than they used to"};
  const char* reason = kReasons.at(static_cast<std::size_t>(symptom));
  if (loses_only_logs())
    return fmt::format("is left out of {} logs, as {}", loses_heads ? "all" : "other machines'", reason);
  if (symptom == Symptom::silence) return fmt::format("is set aside, as {}", reason);
  return percent_kept == 0 ? fmt::format("is relieved of its work, as {}", reason)
                           : fmt::format("keeps {}% of its work, as {}", percent_kept, reason);
}

}  // namespace tidelock
