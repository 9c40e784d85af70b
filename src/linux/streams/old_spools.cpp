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

// One renaming makes it a stream, so a crash leaves either that or a spool.
void make_stream(const fs::path& pieces, Bookmark bookmark, bool is_wanted, const fs::path& machine_folder) {
  StreamShelf shelf(pieces);
  shelf.list();
  is_wanted ? void(bookmark.wanted = {shelf.bytes().next(0), shelf.bytes().end()})
            : void(bookmark.kept = shelf.bytes());
  const std::string text = BookmarkFile{{bookmark}}.text();
  if (Folder(pieces).replace(BookmarkFile::kName, {Buffer(text)}) != DiskResult::ok)
    throw Failure(fmt::format("cannot take in the spool {}; make some room", pieces.string()));
  const Folder streams(machine_folder / kStreamsFolder);
  fs::rename(pieces, streams.path() / fmt::format("{:016x}", name_of_stream(pieces.filename().string() + text)));
  streams.sync_file_system();
}

}  // namespace

// A piece is named MEANING-FIRST-END-SERIAL. The meaning is a hash of the receiver's options.
void take_in_spool(const fs::path& spool, RunId run, LogId feed, const fs::path& machine_folder) {
  std::map<std::string, std::vector<std::string>> names;
  std::pair<std::uint64_t, std::string> newest;
  for (const fs::directory_entry& entry : list_entries(spool)) {
    const std::string name = entry.path().filename();
    if (std::ranges::count(name, '-') != 3) continue;
    const std::string meaning = name.substr(0, name.find('-'));
    names[meaning].push_back(name);
    newest = std::max(newest, {std::strtoull(&name[name.rfind('-') + 1], nullptr, 10), meaning});
  }
  for (const auto& [meaning, files] : names) {
    if (meaning == newest.second) continue;
    fs::create_directory(spool / meaning);
    for (const std::string& name : files) fs::rename(spool / name, spool / meaning / name);
  }
  for (const fs::directory_entry& entry : list_entries(spool)) {
    if (entry.is_directory()) make_stream(entry.path(), {run, feed}, false, machine_folder);
  }
  names.empty() ? void(fs::remove_all(spool)) : make_stream(spool, {run, feed}, true, machine_folder);
}

void take_in_spools(const fs::path& machine_folder) {
  for (const RunId run : streams_in(machine_folder / kRunsFolder)) {
    for (const fs::directory_entry& entry : list_entries(machine_folder / run_folder(run) / "spools")) {
      const auto feed = static_cast<LogId>(std::strtoul(entry.path().filename().c_str(), nullptr, 10));
      if (entry.is_directory()) take_in_spool(entry.path(), run, feed, machine_folder);
    }
  }
}

}  // namespace tidelock
