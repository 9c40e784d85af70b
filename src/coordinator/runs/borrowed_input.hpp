// What guests and re-runs alike ask of the run whose feeds they read.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// Notes that the `version` has gone into that fork of the lender.
Rival& note_rival(Plan& lender, RunId fork, const Plan& version);
// Whether the lender has such a fork, whose input the borrower may have read. Nothing says which version's it was
// given.
bool has_rival(const Plan& borrower, const Plan& lender, bool is_being_compared);

// Notes which rounds of the span the lender still has. A pin may hold all that is left.
void follow_trimming(LogLayout& log, const LogLayout& theirs, Rounds span);

// By feed: the last of its own epochs that the lender has ended on the word of disks, or of an operator.
std::map<LogId, Epoch> last_ends_of(const Plan& lender);
// Whether input that a re-run has read may since have given way to other input.
bool may_have_replaced_input(const Plan& lender, const Plan& rerun);

}  // namespace tidelock
