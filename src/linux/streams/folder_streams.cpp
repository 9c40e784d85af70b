#include "linux/streams/folder_streams.hpp"

#include <spdlog/spdlog.h>

#include "linux/disk/folder.hpp"
#include "linux/disk/listing.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPeriod = 50ms;
constexpr Duration kSavingPeriod = 5s;  // For a bookmark that has only moved on.
constexpr std::size_t kReaders = 4;
constexpr std::uint64_t kRoomStep = 32 * kMiB;  // A smaller change is not worth a write to the disk.

bool save_texts(const fs::path& machine_folder, const fs::path& path,
                const std::vector<std::pair<std::string, std::string>>& texts) {
  try {
    if (!fs::exists(machine_folder)) return false;
    Folder folder(path);
    return std::ranges::all_of(texts, [&](const auto& each) {
      const auto& [name, text] = each;
      return read_text(path / name) == text || folder.replace(name, {Buffer(text)}) == DiskResult::ok;
    });
  } catch (const std::exception&) {
    return false;
  }
}

auto is_of(RunId run, LogId feed) {
  return [=](const Bookmark& each) { return each.run == run && each.feed == feed; };
}

}  // namespace

FolderStreams::FolderStreams(Loop& loop, fs::path machine_folder)
    : loop_(loop),
      folder_(std::move(machine_folder)),
      readers_(loop, "stream-read", kReaders),
      writer_(std::in_place, loop, "stream-write", 1) {
  std::vector<OldSpool> unmoved;
  for (const OldSpool& spool : find_spools(folder_)) {
    if (!unmoved.empty() || !move_spool(spool, folder_ / kStreamsFolder / fmt::format("{:016x}", spool.stream)))
      unmoved.push_back(spool);
  }
  if (unmoved.empty() && !fs::exists(folder_ / kStreamsFolder)) return;
  for (const StreamId id : streams_in(places().memory())) {
    Stream& stream = change(id, 0s);
    stream.job = JobFile::parse(read_text(places_->memory(id) / JobFile::kName).value_or(""), id);
    const auto marks = BookmarkFile::parse(read_text(places_->memory(id) / BookmarkFile::kName).value_or(""));
    stream.marks = marks.value_or(BookmarkFile{});
    stream.needed = stream.marks.needed();
    open_reader(id, stream);
    const StreamState state = stream.reader->look(false, stream.job.opening, stream.needed);
    stream.has_damaged_marks = !marks && (!state.held.empty() || !state.trouble.empty());
  }
  for (const OldSpool& spool : unmoved) {
    Stream& stream = change(spool.stream, 0s);
    if (stream.marks.bookmarks.empty()) mark(spool.stream, spool.bookmark);
    stream.spool = spool;
    open_reader(spool.stream, stream);
  }
}

FolderStreams::~FolderStreams() {
  writer_.reset();
  for (auto& [id, stream] : streams_) {
    if (!places_ || places_->has_lost_its_disk()) return;
    if (stream.spool) continue;
    if (!stream.is_told) tell(id, stream);
    if (stream.save_at != kNever || stream.is_saving) save_texts(folder_, places_->disk(id), texts_of(stream));
  }
}

const StreamPlaces& FolderStreams::places() {
  if (places_ && !places_->has_lost_its_memory()) return *places_;
  told_room_bytes_.reset();
  for (auto& [id, stream] : streams_) {
    stream.is_told = false;
    stream.reader.reset();
  }
  return places_.emplace(folder_);
}

StreamId FolderStreams::name_of(const StreamJob& job) const { return name_of_job(job); }

std::vector<StreamId> FolderStreams::list() {
  std::vector<StreamId> ids;
  for (const auto& [id, stream] : streams_) ids.push_back(id);
  return ids;
}

FolderStreams::Stream& FolderStreams::change(StreamId id, Duration saved_within) {
  if (!ticker_) ticker_.emplace(loop_, kPeriod, [this] { tick(); });
  Stream& stream = streams_[id];
  if (stream.is_spent) *stream.is_spent = false;
  stream.is_told = false;
  stream.save_at = std::min(stream.save_at, loop_.now() + saved_within);
  return stream;
}

void FolderStreams::open(const StreamJob& job, RunId run, LogId feed) {
  const StreamId id = name_of(job);
  if (const auto known = streams_.find(id); known != streams_.end()) {
    const JobFile& file = known->second.job;
    if (file.feeds.contains({run, feed}) && file.origins.contains(job.rehearsal_origin_s)) return;
  }
  JobFile& file = change(id, 0s).job;
  if (file.feeds.empty()) file = {.job = job, .opening = loop_.random() | 1};
  file.origins.insert(job.rehearsal_origin_s);
  file.feeds.insert({run, feed});
}

void FolderStreams::close(StreamId id, RunId run, LogId feed) {
  const auto found = streams_.find(id);
  if (found != streams_.end() && found->second.job.feeds.erase({run, feed}) > 0) change(id, 0s);
}

void FolderStreams::mark(StreamId id, const Bookmark& bookmark) {
  std::vector<Bookmark>& all = streams_[id].marks.bookmarks;
  const auto old = std::ranges::find_if(all, is_of(bookmark.run, bookmark.feed));
  if (old != all.end() && *old == bookmark) return;
  // What the disk's copy has must cover what is needed.
  const bool has_moved_on = old != all.end() && old->wanted.first <= bookmark.wanted.first &&
                            old->wanted.end == bookmark.wanted.end &&
                            old->kept.covers(bookmark.kept.within({0, old->wanted.first}));
  (old != all.end() ? *old : all.emplace_back()) = bookmark;
  Stream& stream = change(id, has_moved_on ? kSavingPeriod : 0s);
  stream.has_damaged_marks = false;
  stream.needed = stream.marks.needed();
}

void FolderStreams::unmark(StreamId id, RunId run, LogId feed) {
  const auto found = streams_.find(id);
  if (found == streams_.end() || std::erase_if(found->second.marks.bookmarks, is_of(run, feed)) == 0) return;
  change(id, 0s).needed = found->second.marks.needed();
}

std::vector<Bookmark> FolderStreams::bookmarks(StreamId id) {
  const auto found = streams_.find(id);
  return found != streams_.end() ? found->second.marks.bookmarks : std::vector<Bookmark>();
}

StreamState FolderStreams::look_from(StreamId id, Round byte) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return {};
  Stream& stream = found->second;
  if (!stream.reader) return {.reception = Reception::absent, .trouble = trouble_};
  // Until the service has been told of a closing, it may yet start a receiver.
  const bool is_open = !stream.job.feeds.empty() || (!stream.spool && stream.save_at <= loop_.now());
  return stream.reader->look(is_open, stream.job.opening, stream.needed, byte);
}

void FolderStreams::read(StreamId id, ByteSpan span, std::function<void(std::vector<SampleSpan>)> done) {
  const auto found = streams_.find(id);
  if (found != streams_.end() && found->second.reader) return found->second.reader->read(span, std::move(done));
  loop_.post([done = std::move(done)] { done({}); });
}

FolderStreams::Texts FolderStreams::texts_of(const Stream& stream) {
  Texts texts;
  if (!stream.has_damaged_marks) texts.emplace_back(BookmarkFile::kName, stream.marks.text());
  if (!stream.job.job.command.empty()) texts.emplace_back(JobFile::kName, stream.job.text());
  return texts;
}

void FolderStreams::tick() {
  std::string trouble = attempt([&] { places(); });
  if (trouble.empty()) {
    tell_room();
    for (auto& [id, stream] : streams_) {
      const std::string failure = attempt([this, id = id, &stream = stream] { tend(id, stream); });
      if (trouble.empty()) trouble = failure;
    }
    if (streams_.empty()) ticker_.reset();
    const std::string failure = streams_.empty() ? "" : attempt(on_tick);
    if (trouble.empty()) trouble = failure;
  }
  if (std::exchange(trouble_, trouble) != trouble && !trouble.empty()) spdlog::error("{}", trouble);
}

void FolderStreams::tend(StreamId id, Stream& stream) {
  if (stream.spool && stream.save_at <= loop_.now()) move_in(id, stream);
  if (!stream.is_told && !stream.spool) tell(id, stream);
  if (!stream.reader) open_reader(id, stream);
  stream.reader->tick();
  if (stream.is_saving || stream.spool) return;
  const bool is_spent = stream.job.feeds.empty() && stream.marks.bookmarks.empty() && !stream.has_damaged_marks;
  if (is_spent && look(id).reception == Reception::closed) {
    remove(id, stream);
  } else if (stream.save_at <= loop_.now()) {
    save(id, stream);
  }
}

void FolderStreams::open_reader(StreamId id, Stream& stream) {
  auto shelf = stream.spool ? std::make_shared<StreamShelf>(stream.spool->folder, stream.spool->prefix)
                            : std::make_shared<StreamShelf>(places_->disk(id));
  stream.reader.emplace(loop_, readers_, places_->memory(id), std::move(shelf));
}

// Not while a piece is being read there, and not the last command's before the others'.
void FolderStreams::move_in(StreamId id, Stream& stream) {
  const bool is_early = !stream.spool->bookmark.wanted.empty() && std::ranges::any_of(streams_, [](const auto& each) {
    return each.second.spool && each.second.spool->bookmark.wanted.empty();
  });
  if (is_early || (stream.reader && stream.reader->is_reading())) return;
  stream.save_at = loop_.now() + kFullDiskRetry;
  if (!move_spool(*stream.spool, places_->disk(id))) return;
  stream.spool.reset();
  stream.reader.reset();
}

void FolderStreams::tell_room() {
  if (!room_bytes_) return;
  const std::string text = std::to_string(*room_bytes_);
  if (room_bytes_ != told_room_bytes_ && write_text(places_->memory() / kRoomFile, text))
    told_room_bytes_ = room_bytes_;
  const std::uint64_t saved = saved_room_bytes_.value_or(0);
  if (saved_room_bytes_ && std::max(saved, *room_bytes_) - std::min(saved, *room_bytes_) < kRoomStep) return;
  saved_room_bytes_ = room_bytes_;
  writer_->submit(
      [this, path = places_->disk(), text] {
        return save_texts(folder_, path, {{kRoomFile, text}});
      },
      [this](bool is_saved) {
        if (!is_saved) loop_.after(kFullDiskRetry, life_.guard([this] { saved_room_bytes_.reset(); }));
      });
}

void FolderStreams::tell(StreamId id, Stream& stream) {
  std::error_code ignored;
  fs::create_directory(places_->memory(id), ignored);
  stream.is_told = std::ranges::all_of(
      texts_of(stream), [&](const auto& each) { return write_text(places_->memory(id) / each.first, each.second); });
}

void FolderStreams::save(StreamId id, Stream& stream) {
  stream.is_saving = true;
  stream.save_at = kNever;
  const auto work = [this, path = places_->disk(id), texts = texts_of(stream)] {
    return save_texts(folder_, path, texts);
  };
  writer_->submit(work, [this, &stream](bool is_saved) {
    stream.is_saving = false;
    if (!is_saved) stream.save_at = std::min(stream.save_at, loop_.now() + kFullDiskRetry);
  });
}

// The disk's goes first, or the memory's could be filled from that again. It may be wanted again meanwhile, and then
// has new samples in both. Those are in no list that was made while it was still spent.
void FolderStreams::remove(StreamId id, Stream& stream) {
  stream.is_saving = true;
  stream.is_spent = std::make_shared<std::atomic<bool>>(true);
  const auto work = [path = places_->disk(id), is_spent = stream.is_spent] {
    return attempt([&] {
      for (const fs::directory_entry& entry : list_entries(path)) {
        if (*is_spent) fs::remove_all(entry.path());
      }
      if (*is_spent) fs::remove(path);
    });
  };
  writer_->submit(work, [this, id, &stream](const std::string& failure) {
    stream.is_saving = false;
    const bool is_spent = *std::exchange(stream.is_spent, nullptr);
    if (!is_spent || !failure.empty() || !places_) return;
    std::error_code ignored;
    fs::remove_all(places_->memory(id), ignored);
    streams_.erase(id);
  });
}

}  // namespace tidelock
