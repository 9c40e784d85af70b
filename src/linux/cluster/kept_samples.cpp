#include "linux/cluster/kept_samples.hpp"

#include <fmt/format.h>

#include "cluster/status.hpp"
#include "linux/disk/listing.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/streams/own_folder.hpp"
#include "linux/streams/sample_ring.hpp"
#include "linux/streams/stream_places.hpp"
#include "linux/streams/stream_texts.hpp"

namespace tidelock {
namespace {

constexpr std::byte kFlag{0x80};

}  // namespace

KeptSamples::KeptSamples(const ClusterLocation& cluster, const std::string& feed_name) {
  if (cluster.is_stopped()) {
    plan_ = stored_plan(cluster.dir, cluster.run);
    feed_ = plan_.find_log(feed_name, true);
    for (const auto& machine : list_entries(cluster.dir)) {
      if (machine.is_directory()) look_in(machine.path());
    }
  } else {
    const ClusterAccess access = cluster.resolve();
    if (!access.key.may_write()) throw BadInput("kept samples are not shown to a read-only key");
    session_.emplace(access).await_observation();
    plan_ = session_->view().plan();
    feed_ = plan_.find_log(feed_name, true);
    for (MachineId id = 0; id < plan_.machines.size(); ++id) look_on(id);
  }
  for (const std::filesystem::path& folder : own_folders_of(plan_.run, feed_)) {
    look_in(folder);
    look_in_spool(folder);
  }
}

void KeptSamples::look_in(const std::filesystem::path& folder) {
  if (!exists(folder / kStreamsFolder)) return;
  const auto places = std::make_shared<StreamPlaces>(folder);
  for (const StreamId id : streams_in(places->memory())) {
    const auto marks = BookmarkFile::parse(read_text(places->memory(id) / BookmarkFile::kName).value_or(""));
    BookmarkFile own = marks.value_or(BookmarkFile{});
    std::erase_if(own.bookmarks, [&](const Bookmark& mark) { return mark.run != plan_.run || mark.feed != feed_; });
    // Samples move from the ring to the shelf, so the ring is looked at first.
    const std::shared_ptr<SampleRing> ring = SampleRing::find(places->memory(id) / kRingFile);
    const std::vector<SampleSpan> in_memory = ring ? ring->copy(own.needed()) : std::vector<SampleSpan>();
    add_shelf(std::make_shared<StreamShelf>(places->disk(id)), own.needed(), in_memory);
  }
}

// An earlier release's, which no receiver has taken over, since its options have changed.
void KeptSamples::look_in_spool(const std::filesystem::path& folder) {
  std::set<std::string> meanings;
  for (const auto& piece : list_entries(folder)) {
    const std::string name = piece.path().filename();
    if (std::ranges::count(name, '-') == 3) meanings.insert(name.substr(0, name.find('-')));
  }
  for (const std::string& meaning : meanings)
    add_shelf(std::make_shared<StreamShelf>(folder, meaning), ByteSet().missing(ByteSpan{0, kForever}), {});
}

void KeptSamples::add_shelf(const std::shared_ptr<StreamShelf>& shelf, const ByteSet& needed,
                            const std::vector<SampleSpan>& in_memory) {
  shelf->list();
  ByteSet held = shelf->bytes().within(needed);
  held.add(bytes_of(in_memory));
  const auto read = [in_memory, shelf](ByteSpan span) {
    ByteSet wanted;
    wanted.add(span);
    std::vector<SampleSpan> samples = shelf->read(wanted);
    if (!shelf->damage().empty()) throw Failure(shelf->damage());
    for (const auto& [first, values] : in_memory) {
      const ByteSpan part = span.within({first, first + values.size()});
      if (!part.empty()) samples.push_back({part.first, values.slice(part.first - first, part.count())});
    }
    return samples;
  };
  streams_.push_back({held, read});
}

void KeptSamples::look_on(MachineId machine) {
  const std::string name = plan_.machines[machine].name;
  if (!plan_.machines[machine].up) return;
  const Pulled news = pull(machine, 0, {}).first;
  connections_.erase(machine);
  for (const StreamNews& stream : news.streams) {
    const auto read = [this, machine, name, id = stream.stream](ByteSpan span) {
      auto [pulled, samples] = pull(machine, id, span);
      const auto now = std::ranges::find(pulled.streams, id, &StreamNews::stream);
      const bool is_whole = now == pulled.streams.end() || now->held.runs().size() > kMostPulledRuns ||
                            pulled.given.covers(now->held.within(span));
      if (!is_whole) throw Failure("some of the samples on " + name + " cannot be read; see `tidelock status`");
      return samples;
    };
    streams_.push_back({stream.held, read});
  }
}

std::pair<Pulled, std::vector<SampleSpan>> KeptSamples::pull(MachineId id, StreamId stream, ByteSpan wanted) {
  ClusterView& view = session_->view();
  std::optional<std::pair<Pulled, std::vector<SampleSpan>>> answer;
  const Time deadline = view.loop().now() + ClientSession::kPatience;
  while (!answer) {
    if (view.loop().now() > deadline) throw Failure(plan_.machines[id].name + " does not say which samples it keeps");
    const Machine& machine = view.plan().machines[id];
    ConnectionPtr& connection = connections_[id];
    if (!connection) connection = view.network().dial(machine.address, Lane::log);
    connection->on_close = [this, id](const std::string&) { connections_.erase(id); };
    connection->on_message = [&](const Message& message) {
      const auto pulled = expect<Pulled>(message);
      answer.emplace(pulled, samples_of(pulled, message.body, wanted));
    };
    send(*connection, Pull{.run = plan_.run,
                           .to = machine.incarnation,
                           .feed = feed_,
                           .from = wanted.first,
                           .stream = stream,
                           .wanted = wanted,
                           .only_reads = true});
    session_->run_until([&] { return answer || !connections_.contains(id); }, ClientSession::kPatience);
    if (answer && connections_.contains(id)) connections_.at(id)->on_message = [](const Message&) {};
    if (answer) break;
    connections_.erase(id);
    view.hurry();  // A run that has ended must be opened first.
    session_->run_for(50ms);
  }
  return std::move(*answer);
}

bool KeptSamples::is_log_growing() const {
  return session_ && is_logging(plan_.state) && !plan_.unproven && layout().tail.state == TailState::open;
}

Round KeptSamples::end() const {
  if (is_log_growing()) return 0;
  Round end = 0;
  for (const Stream& stream : streams_) end = std::max(end, rounds_of(hull_of(stream.held), layout().frame_bytes).end);
  return end;
}

std::string KeptSamples::absent_holders() const {
  std::vector<std::string> names;
  if (!session_ || !plan_.sample_holders.contains(feed_)) return {};
  for (const auto& [id, keeping] : plan_.sample_holders.at(feed_)) {
    if (!plan_.machines[id].up) names.push_back(plan_.machines[id].name);
  }
  return names.empty() ? "" : first_few(std::move(names));
}

std::uint64_t KeptSamples::fill(Round first, std::span<std::byte> frames) {
  const std::size_t frame_bytes = layout().frame_bytes;
  const ByteSpan all{first * frame_bytes, first * frame_bytes + frames.size()};
  const std::vector<std::byte> logged(frames.begin(), frames.end());
  if (std::ranges::find(logged, kFlag) == logged.end()) return 0;
  const auto agree = [](std::byte one, std::byte other) { return one == other || one == kFlag || other == kFlag; };
  std::uint64_t filled = 0;
  for (const Stream& stream : streams_) {
    const ByteSpan wanted = hull_of(stream.held.within(all));
    if (wanted.empty()) continue;
    std::vector<std::byte> kept(frames.size(), kFlag);
    for (const auto& [at, values] : stream.read(wanted)) std::ranges::copy(values.view(), &kept[at - all.first]);
    for (std::size_t at = 0; at < frames.size(); at += frame_bytes) {
      const ByteView own = ByteView(kept).subspan(at, frame_bytes);
      const std::span<std::byte> frame = frames.subspan(at, frame_bytes);
      if (!std::ranges::equal(own, ByteView(logged).subspan(at, frame_bytes), agree)) continue;
      if (!std::ranges::equal(own, frame, agree)) {
        throw Failure(fmt::format("two receivers have kept different samples for round {}; one had a wrong command",
                                  first + at / frame_bytes));
      }
      for (std::size_t i = 0; i < frame_bytes; ++i) {
        if (frame[i] != kFlag || own[i] == kFlag) continue;
        frame[i] = own[i];
        ++filled;
      }
    }
  }
  return filled;
}

}  // namespace tidelock
