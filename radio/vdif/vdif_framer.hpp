// Cuts a VDIF recording into frames, and finds the next one after damage.
//
// VDIF has no magic number. So a header is known by being like those before it, or at the start, like the one after it.
// And a frame is known to be whole only by what follows it.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "radio/vdif/vdif_header.hpp"

namespace tidelock::radio {

class VdifFramer {
 public:
  // One whose samples have a recorder's fill pattern is marked invalid. False if no more are wanted.
  std::function<bool(const VdifHeader&, ByteView frame)> on_frame;
  std::function<void(const std::string& problem)> on_damage;  // Once for each stretch that is passed over.

  // These throw BadInput if this is not VDIF, or none that can be decoded.
  void push(ByteView bytes);
  void pause();  // The writer has stopped for now. If that is just at the end of a frame, the frame is whole.
  void finish();

  std::uint64_t offset() const { return offset_; }  // Of the frame, or of the damage.
  const std::map<std::uint32_t, VdifFormat>& threads() const { return threads_; }

 private:
  struct Damage {
    std::uint64_t offset = 0;
    std::string problem;
    std::uint64_t searched_bytes = 0;
  };

  enum class Input { flowing, paused, ended };

  void cut(Input input);
  // These return how many bytes they are done with, or nothing if they need more.
  std::optional<std::size_t> take_frame(ByteView rest, Input input);
  std::optional<std::size_t> search(ByteView rest, bool has_ended);
  std::string objection(const VdifHeader& header) const;
  bool is_a_threads_length(const VdifFormat& format) const;
  bool is_familiar(const VdifHeader& header) const;
  bool ends_there(const VdifHeader& header, ByteView frame, ByteView after) const;
  std::size_t next_header_in(ByteView frame) const;
  void note_damage(const std::string& problem);
  [[noreturn]] void refuse() const;

  std::vector<std::byte> uncut_;
  std::uint64_t offset_ = 0;
  std::uint32_t first_word_ = 0;
  std::uint32_t last_length_ = 0;
  bool is_recognised_ = false;  // Two frames have had the same length, which chance would not give.
  bool is_wanted_ = true;
  std::map<std::uint32_t, VdifFormat> threads_;
  std::optional<VdifHeader> last_valid_;
  std::optional<Damage> damage_;  // While the next frame is searched for.
};

}  // namespace tidelock::radio
