#include "linux/archive/export_notes.hpp"

#include <fmt/format.h>

#include <charconv>
#include <fstream>

#include "core/codec.hpp"
#include "linux/disk/archive_folder.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;
using Entry = std::pair<std::size_t, archive::Written>;

constexpr const char* kNotes = "notes";

Buffer from_hex(std::string_view hex) {
  std::string bytes;
  for (std::uint8_t byte = 0; hex.size() >= 2; hex.remove_prefix(2)) {
    std::from_chars(hex.data(), hex.data() + 2, byte, 16);
    bytes += static_cast<char>(byte);
  }
  return Buffer(std::move(bytes));
}

}  // namespace

ExportNotes::ExportNotes(const fs::path& folder, const SigningKey& key)
    : folder_(folder / archive::kUnfinishedPath), key_(key) {
  if (exists(folder) && !is_empty(folder) && !exists(folder_))
    throw BadInput(folder.string() + " is not empty; choose a new folder");
  if (!lock_.emplace(folder_).try_lock()) throw BadInput("another export is writing to " + folder.string());
  std::ifstream file(folder_ / kNotes);
  for (std::string line; std::getline(file, line);) take(line);
}

std::string ExportNotes::line_of(const Buffer& entry) const {
  const std::string hex = fmt::format("{:02x}", fmt::join(entry.view(), ""));
  return key_.tag(plan_tag_ + hex) + " " + hex;
}

void ExportNotes::take(const std::string& line) {
  const Buffer entry = from_hex(std::string_view(line).substr(line.find(' ') + 1));
  const bool sound = line == line_of(entry);
  if (plan_) {
    if (sound) written_.insert(decode<Entry>(entry));
    return;
  }
  if (!sound) {
    throw BadInput(fmt::format("the export in {} was begun with another signing key; use that, or a new folder",
                               folder_.parent_path().string()));
  }
  plan_ = decode<archive::ExportPlan>(entry);
  plan_tag_ = line.substr(0, line.find(' '));
}

void ExportNotes::note(const archive::ExportPlan& plan) {
  const std::string line = line_of(encode(plan));
  ArchiveFolder(folder_.parent_path()).write(fmt::format("{}/{}", archive::kUnfinishedPath, kNotes), Buffer(line));
  take(line);
}

void ExportNotes::note(std::size_t piece, const archive::Written& written) {
  ArchiveFolder(folder_.parent_path())
      .append_to_unfinished(kNotes, Buffer("\n" + line_of(encode(Entry{piece, written}))));
  written_[piece] = written;
}

// A worker that was overtaken may be starting or dropping a draft just then.
void ExportNotes::discard() {
  constexpr int kTries = 10;
  std::error_code error;
  for (int i = 0; i < kTries && exists(folder_); ++i) remove_all(folder_, error);
}

}  // namespace tidelock
