// A format that `feed` can take on standard input instead of plain frames. Like a command, each registers itself with
// a namespace-scope object.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cli/command_line.hpp"
#include "core/round_set.hpp"
#include "graph/graph.hpp"

namespace tidelock {
class ClientSession;
}  // namespace tidelock

namespace tidelock::cli {

// Converts standard input in the background, so that the frames can be read from a descriptor like any others.
class Decoder {
 public:
  virtual ~Decoder() = default;
  virtual int fd() const = 0;
  // Call it once the frames have ended. Throws whatever ended them early.
  virtual void finish() = 0;
  virtual void note_logged(Round end) = 0;      // By anybody.
  virtual std::int64_t skipped_to() const = 0;  // How far it has got among the rounds before the first that is wanted.
};

struct FeedFormat {
  // Gives null unless the command line asked for this format.
  using Open = std::function<std::unique_ptr<Decoder>(ClientSession& session, LogId feed, Rounds wanted)>;
  using Define = Open (*)(CLI::App&);  // Declares the format's options.

  explicit FeedFormat(Define define) { all().push_back(define); }
  static std::vector<Define>& all() {
    static std::vector<Define> formats;
    return formats;
  }
};

}  // namespace tidelock::cli
