// The samples of one stream that lie on the disk, as files that never change. Each such piece has a checksum of the
// rest and the size of an index, both as 8 hexadecimal digits, that index of its bytes, and then the samples.
//
// Any thread may call these. All but bytes(), outline() and damage() block, and throw Failure.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "core/streams.hpp"

namespace tidelock {

inline constexpr std::size_t kMostPieceBytes = 8 * kMiB;

ByteSet bytes_of(const std::vector<SampleSpan>& spans);

class StreamShelf {
 public:
  // It has those pieces of the folder whose names begin with `prefix`.
  explicit StreamShelf(std::filesystem::path folder, std::string prefix = "")
      : folder_(std::move(folder)), prefix_(std::move(prefix)) {}

  ByteSet bytes(ByteSpan within = {0, kForever}) const;
  Outline outline(Round from) const;
  std::string damage() const;  // Names a piece that was set aside, for as long as that file is there.

  void list();  // Takes note of what other processes have written and removed.
  // What it has of those, in no order. A piece that is damaged is set aside.
  std::vector<SampleSpan> read(const ByteSet& wanted);
  void forget_read_pieces();
  // The spans are in order. It is synced, and leaves so much of the disk free.
  void write(const std::vector<SampleSpan>& spans, std::uint64_t leaving_bytes);
  void remove_all_but(const ByteSet& needed);

 private:
  using Pieces = std::map<std::string, std::shared_ptr<const ByteSet>>;

  Pieces pieces_if(const std::function<bool(const ByteSet&)>& test) const;
  const std::vector<SampleSpan>& load(const std::string& name);
  void change(const Pieces& added, const Pieces& removed);
  void set_aside(const std::string& name);
  void describe_damage();

  std::filesystem::path folder_;
  std::string prefix_;

  std::mutex reading_;  // Is held while the disk is read, and guards the next two.
  std::set<std::string> damaged_;
  std::deque<std::pair<std::string, std::vector<SampleSpan>>> read_pieces_;

  mutable std::mutex mutex_;  // Guards all below.
  Pieces pieces_;
  ByteSet bytes_;
  std::string damage_;
};

}  // namespace tidelock
