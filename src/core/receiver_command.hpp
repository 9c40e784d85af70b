// What a receiver's shell command says, as far as can be told without running it.
#pragma once

#include <string>
#include <vector>

namespace tidelock {

// Quotes are not heeded, so that the words of `sh -c '...'` are found too.
std::vector<std::string> words_of_command(const std::string& command);

// Empty if it names the hosts that may send to it, or listens where only its own host can. A receiver that the cluster
// keeps never refuses for that, since its run may be older than this rule. So a run's start or resumption is refused
// instead.
std::string why_senders_are_unnamed(const std::string& command);

}  // namespace tidelock
