#include "linux/streams/old_spools.hpp"

#include <fmt/format.h>

#include <map>

#include "core/machine.hpp"
#include "linux/disk/folder.hpp"
#include "linux/disk/listing.hpp"
#include "linux/streams/shelf.hpp"
#include "linux/streams/stream_places.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

// A piece is named MEANING-FIRST-END-SERIAL. The meaning is a hash of the receiver's options. Only the last command's
// samples are logged, as the spool's own release had it, since an earlier one may have heard the wrong station.
void find_in(const fs::path& folder, RunId run, std::vector<OldSpool>& found) {
  std::map<std::string, std::uint64_t> last_serials;
  std::uint64_t last = 0;
  for (const fs::directory_entry& entry : list_entries(folder)) {
    const std::string name = entry.path().filename();
    if (std::ranges::count(name, '-') != 3) continue;
    std::uint64_t& serial = last_serials[name.substr(0, name.find('-') + 1)];
    serial = std::max<std::uint64_t>(serial, std::strtoull(&name[name.rfind('-') + 1], nullptr, 10));
    last = std::max(last, serial);
  }
  const std::string name = folder.filename();
  for (const auto& [prefix, serial] : last_serials) {
    StreamShelf shelf(folder, prefix);
    shelf.list();
    const ByteSet bytes = shelf.bytes();
    Bookmark bookmark{run, static_cast<LogId>(std::strtoul(name.c_str(), nullptr, 10))};
    if (serial == last && !bytes.empty()) bookmark.wanted = {bytes.next(0), bytes.end()};
    if (serial != last) bookmark.kept = bytes;
    found.push_back({folder, prefix, name_of_stream(fmt::format("{} {} {}", run, name, prefix)), bookmark});
  }
}

}  // namespace

std::vector<OldSpool> find_spools(const fs::path& machine_folder) {
  std::vector<OldSpool> found;
  for (const RunId run : streams_in(machine_folder / kRunsFolder)) {
    for (const fs::directory_entry& entry : list_entries(machine_folder / run_folder(run) / "spools")) {
      if (entry.is_directory()) find_in(entry.path(), run, found);
    }
  }
  // After a crash, an earlier command must not be left to pass for the last.
  std::stable_partition(found.begin(), found.end(),
                        [](const OldSpool& spool) { return spool.bookmark.wanted.empty(); });
  return found;
}

bool move_spool(const OldSpool& spool, const fs::path& to) {
  try {
    Folder stream(to);
    if (!fs::exists(to / BookmarkFile::kName) &&
        stream.replace(BookmarkFile::kName, {Buffer(BookmarkFile{{spool.bookmark}}.text())}) != DiskResult::ok)
      return false;
    std::vector<fs::path> pieces;
    for (const fs::directory_entry& entry : list_entries(spool.folder)) {
      if (entry.path().filename().string().starts_with(spool.prefix)) pieces.push_back(entry.path());
    }
    for (const fs::path& piece : pieces) {
      if (link(piece.c_str(), (to / piece.filename()).c_str()) < 0 && errno != EEXIST) return false;
    }
    stream.sync_file_system();
    for (const fs::path& piece : pieces) unlink(piece.c_str());
    rmdir(spool.folder.c_str());
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace tidelock
