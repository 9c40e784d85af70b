// What an agent, the service and the receivers tell each other, as text. Each line is a word and its value. A line
// that is not understood is skipped, so that a release can read the next one's.
#pragma once

#include <set>

#include "core/streams.hpp"

namespace tidelock {

struct JobFile {
  static constexpr const char* kName = "job";
  // An empty one unless it is whole. An earlier release's has no checksum, and is held against the stream's name.
  static JobFile parse(const std::string& text, std::optional<StreamId> stream = {});
  std::string text() const;

  StreamJob job;
  std::set<std::pair<RunId, LogId>> feeds;  // That have the stream open.
  std::set<std::int64_t> origins;           // Their rehearsals', which may differ. `job` has one of them.
  std::uint64_t opening = 0;                // Differs each time that it is opened, and then the receiver starts anew.
};

struct BookmarkFile {
  static constexpr const char* kName = "bookmarks";
  static std::optional<BookmarkFile> parse(const std::string& text);  // Nothing unless it is whole.
  std::string text() const;
  ByteSet needed() const;

  std::vector<Bookmark> bookmarks;
};

inline constexpr const char* kTroubleFile = "trouble";      // One line, from the service.
inline constexpr const char* kComplaintFile = "complaint";  // One line, from the receiver.
inline constexpr const char* kRingFile = "ring";
inline constexpr const char* kRoomFile = "room";  // Of all streams: the bytes that they are to leave free.

StreamId name_of_stream(const std::string& description);
StreamId name_of_job(const StreamJob& job);

}  // namespace tidelock
