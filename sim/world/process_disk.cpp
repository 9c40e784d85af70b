#include "world/process_disk.hpp"

#include <bit>

#include "core/checksum.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr double kShortWriteChance = 0.1;
constexpr Duration kHangPoll = 100ms;

}  // namespace

ProcessDisk::ProcessDisk(Process& process)
    : KeptRoom([this] { return drive_.free_bytes(); }),
      process_(process),
      drive_(process.computer().drive()),
      kept_bytes_(
          std::make_shared<std::function<std::uint64_t()>>([this] { return process_.alive() ? held_bytes() : 0; })) {}

void ProcessDisk::keep_room(const RoomRequests& requests) {
  drive_.kept_bytes_ = kept_bytes_;
  note_use(requests);
  grant(requests);
}

template <class Result>
std::function<void(Result)> ProcessDisk::timed(std::function<void(Result)> done) {
  return [this, began = under_way_.insert(under_way_.end(), process_.world().now()),
          done = std::move(done)](Result result) {
    under_way_.erase(began);
    done(std::move(result));
  };
}

Disk::Done ProcessDisk::checked(const std::string& path, Done done) {
  return timed<DiskResult>(
      [this, path, entry = writing_.insert(writing_.end(), path), done = std::move(done)](DiskResult result) {
        writing_.erase(entry);
        stop_if_failed(result, path);
        done(result);
      });
}

Duration ProcessDisk::longest_wait() { return under_way_.empty() ? 0s : process_.world().now() - under_way_.front(); }

void ProcessDisk::later(Task step, Drive::Hang stopped_by) {
  World& world = process_.world();
  const Duration delay =
      world.weather().disk.draw(world.random()) +
      (drive_.hang_ >= stopped_by ? kHangPoll : process_.computer().sickness.wait_for_disk(world.now()));
  world.at(world.now() + delay, process_, [this, step = std::move(step), stopped_by]() mutable {
    drive_.hang_ >= stopped_by ? later(std::move(step), stopped_by) : step();
  });
}

std::vector<FileInfo> ProcessDisk::list(const std::string& folder) {
  const std::string prefix = folder.empty() || folder.ends_with('/') ? folder : folder + '/';
  std::vector<FileInfo> files;
  for (const std::string& path : drive_.paths(prefix)) {
    if (path.find('/', prefix.size()) != std::string::npos) continue;
    Drive::Name& name = drive_.names_[path];
    name.file->durable = name.file->visible;
    name.earlier.clear();
    if (drive_.on_durable) drive_.on_durable(path, 0, name.file->durable.size());
    files.push_back({path.substr(prefix.size()), name.file->visible.size()});
  }
  return files;
}

std::vector<std::string> ProcessDisk::list_folders(const std::string& folder) {
  std::vector<std::string> names;
  for (const std::string& path : drive_.paths(folder + '/')) {
    const std::string below = path.substr(folder.size() + 1);
    const std::string name = below.substr(0, below.find('/'));
    if (name != below && (names.empty() || names.back() != name)) names.push_back(name);
  }
  return names;
}

bool ProcessDisk::is_writing_in(const std::string& folder) {
  return std::ranges::any_of(writing_, [&](const std::string& path) { return path.starts_with(folder + '/'); });
}

void ProcessDisk::measure(std::vector<std::string> paths, std::function<void(std::vector<std::uint64_t>)> done) {
  later(
      [this, paths = std::move(paths), done = timed(std::move(done))] {
        std::vector<std::uint64_t> sizes;
        for (const std::string& path : paths) sizes.push_back(drive_.visible(path).value_or("").size());
        done(std::move(sizes));
      },
      Drive::Hang::everything);
}

void ProcessDisk::read(const std::string& path, std::uint64_t offset, std::size_t size,
                       std::function<void(Buffer)> done) {
  drive_.bytes_asked_for_ += size;
  later(
      [this, path, offset, size, done = timed(std::move(done))]() mutable {
        const bool fails = drive_.unreadable_ && path.ends_with(*drive_.unreadable_);
        const std::string_view all = fails ? "" : drive_.visible(path).value_or("");
        Buffer bytes{std::string(all.substr(std::min(offset, all.size()), size))};
        later([bytes = std::move(bytes), done = std::move(done)] { done(bytes); }, Drive::Hang::everything);
      },
      Drive::Hang::everything);
}

void ProcessDisk::write(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
  start(path, offset, bytes, Room::free, std::move(done));
}

void ProcessDisk::write_in_kept_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
  start(path, offset, bytes, Room::kept, std::move(done));
}

void ProcessDisk::write_leaving_room(const std::string& path, std::uint64_t offset, Buffers bytes, Done done) {
  start(path, offset, bytes, Room::plentiful, std::move(done));
}

void ProcessDisk::start(const std::string& path, std::uint64_t offset, const Buffers& bytes, Room room, Done done) {
  if (!process_.alive()) return;
  Drive::Name& name = drive_.names_[path];
  if (!name.file) drive_.point(name, std::make_shared<Drive::File>());
  written_.given_bytes += Buffer::total_size(bytes);
  auto counted = [this, size = Buffer::total_size(bytes), done = std::move(done)](DiskResult result) {
    written_.done_bytes += size;
    done(result);
  };
  auto write = std::make_shared<Write>(
      Write{path, name, name.file, offset, Buffer::join(bytes), checked(path, std::move(counted)), room});
  process_.world().note(offset + checksum(write->bytes.view()));
  later([this, write] { copy_some(write); });
}

void ProcessDisk::write_uncached(const std::string& path, std::uint64_t offset, Buffers bytes, std::size_t slack,
                                 Done done) {
  const std::uint64_t end = offset + Buffer::total_size(bytes);
  if (slack > 0 && drive_.visible(path).value_or("").size() <= end)
    bytes.emplace_back(std::string(-end % std::bit_floor(slack), '\0'));
  write(path, offset, std::move(bytes), std::move(done));
}

void ProcessDisk::copy_some(const WritePtr& write) {
  Random& random = process_.world().random();
  std::string_view part = write->bytes.text().substr(write->written);
  if (random.chance(kShortWriteChance)) part = part.substr(0, random.between(0, part.size()));
  const auto copy = [&] {
    return drive_.write(*write->file, write->offset + write->written, part) ? DiskResult::ok : DiskResult::full;
  };
  const DiskResult result = write->room == Room::free   ? leave_to(part.size(), copy)
                            : write->room == Room::kept ? lend_to(part.size(), copy)
                                                        : leave_more_to(part.size(), copy);
  if (result != DiskResult::ok) return write->done(result);
  write->written += part.size();
  later([this, write] { write->written < write->bytes.size() ? copy_some(write) : sync(*write); });
}

void ProcessDisk::sync(const Write& write) {
  if (drive_.sync_fails()) {
    // The kernel may or may not keep showing the pages that it could not write.
    if (process_.world().random().chance(0.5)) drive_.forget(*write.file, write.offset, write.bytes.size());
    return write.done(DiskResult::failed);
  }
  drive_.sync(*write.file, write.offset, write.bytes.size());
  if (write.name.file == write.file) {
    write.name.earlier.clear();
    if (drive_.on_durable) drive_.on_durable(write.path, write.offset, write.bytes.size());
  }
  write.done(DiskResult::ok);
}

// Writes a synced temporary file, renames it, and then syncs the folder.
void ProcessDisk::replace(const std::string& path, Buffers bytes, Done done) {
  Drive::Name& name = drive_.names_[path];
  const Buffer content = Buffer::join(bytes);
  process_.world().note(checksum(content.view()));
  later([this, &name, removals = name.removals, content, done = checked(path, std::move(done))] {
    const auto fit = [&] { return content.size() <= drive_.free_bytes() ? DiskResult::ok : DiskResult::full; };
    const bool is_small = content.size() <= kSmallFileBytes;
    if ((is_small ? lend_to_small_file(fit) : leave_to(content.size(), fit)) != DiskResult::ok)
      return done(DiskResult::full);
    if (drive_.sync_fails()) return done(DiskResult::failed);
    const auto file = std::make_shared<Drive::File>();
    file->durable = file->visible = content.text();
    if (name.removals == removals) drive_.point(name, file);
    later([&name, done] {
      if (name.file) name.earlier.clear();
      done(DiskResult::ok);
    });
  });
}

// As a copy, which unlike a link takes room.
void ProcessDisk::link(const std::string& existing, const std::string& path, Done done) {
  const std::optional<std::string_view> bytes = drive_.visible(existing);
  if (bytes && !drive_.durable(path)) return replace(path, {Buffer(std::string(*bytes))}, std::move(done));
  later([done = std::move(done)] { done(DiskResult::ok); });
}

void ProcessDisk::remove_folder(const std::string& folder) {
  const std::string prefix = folder + '/';
  for (auto name = drive_.names_.lower_bound(prefix); name != drive_.names_.end() && name->first.starts_with(prefix);
       ++name) {
    remove(name->first);
  }
}

void ProcessDisk::remove(const std::string& path) {
  if (!process_.alive()) return;  // Destructors run in a killed process here, but not on a real machine.
  Drive::Name& name = drive_.names_[path];
  ++name.removals;
  if (name.file) drive_.point(name, nullptr);
}

}  // namespace tidelock::sim
