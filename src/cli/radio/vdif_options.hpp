// The options that `vdif` and `feed --vdif` share.
#pragma once

#include <CLI/CLI.hpp>
#include <future>

#include "graph/graph.hpp"
#include "linux/os/fd.hpp"
#include "radio/vdif_converter.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct VdifFlags {
  radio::VdifOptions options;
  std::string start;

  std::vector<CLI::Option*> add_to(CLI::App& app);
  // What the flags leave open is taken from the graph's correlator, if it has one. Throws BadInput.
  radio::VdifOptions resolve(const Graph& graph, Round from, std::size_t round_bytes) const;
};

// Converts standard input in the background, so that the frames can be read from a descriptor like any others.
class VdifPipe {
 public:
  explicit VdifPipe(const radio::VdifOptions& options);
  int fd() const { return frames_.get(); }
  // Call it once the frames have ended. Throws whatever ended them early.
  void finish() { outcome_.get(); }

 private:
  Fd frames_;
  std::future<void> outcome_;
};

}  // namespace tidelock::cli
