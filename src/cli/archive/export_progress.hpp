// What an export says on standard error while its pieces are written.
#pragma once

#include <fmt/format.h>

#include <set>

#include "archive/export.hpp"
#include "core/loop.hpp"

namespace tidelock::cli {

class ExportProgress {
 public:
  ExportProgress(Loop& loop, const Plan& run, const std::vector<archive::Piece>& pieces,
                 const std::set<std::size_t>& wanted)
      : loop_(loop), run_(run), began_(loop.now()), ticker_(loop, 5s, [this] { show(); }) {
    for (const std::size_t piece : wanted) wanted_gb_ += gb_of(pieces[piece]);
    if (wanted.size() < pieces.size())
      fmt::print(stderr, "resuming: {} of {} pieces are there\n", pieces.size() - wanted.size(), pieces.size());
  }

  void written(const archive::Piece& piece, MachineId by) {
    written_gb_ += gb_of(piece);
    ++(by == kNoMachine ? pieces_here_ : pieces_there_);
    if (by != kNoMachine) machines_.insert(by);
  }

  // Six hundred machines usually have one reason.
  void unable(MachineId machine, const std::string& reason) {
    if (!std::exchange(told_of_trouble_, true))
      fmt::print(stderr, "machine {} cannot write, so others will: {}\n", run_.machines[machine].name, reason);
  }

  void sum_up() const {
    fmt::print(stderr, "{} pieces were written by {} machines and {} here, at {:.2f} GB/s\n", pieces_there_,
               machines_.size(), pieces_here_, gb_per_s());
  }

 private:
  static double gb_of(const archive::Piece& piece) { return static_cast<double>(piece.bytes()) / 1e9; }
  double gb_per_s() const { return written_gb_ / to_seconds(loop_.now() - began_); }

  void show() const {
    const std::string left =
        written_gb_ > 0 ? fmt::format(", {:.0f} s left", (wanted_gb_ - written_gb_) / gb_per_s()) : "";
    fmt::print(stderr, "{}: {:.2f} of {:.2f} GB, {:.2f} GB/s{}\n", run_.name, written_gb_, wanted_gb_, gb_per_s(),
               left);
  }

  Loop& loop_;
  const Plan& run_;
  Time began_;
  double wanted_gb_ = 0;
  double written_gb_ = 0;
  std::size_t pieces_here_ = 0;
  std::size_t pieces_there_ = 0;
  std::set<MachineId> machines_;
  bool told_of_trouble_ = false;
  Ticker ticker_;
};

}  // namespace tidelock::cli
