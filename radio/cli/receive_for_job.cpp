// A receiver that knows only its job, and writes only its stream.
#include <sys/prctl.h>

#include "linux/streams/stream_places.hpp"
#include "linux/streams/stream_texts.hpp"
#include "radio/cli/receive.hpp"
#include "radio/cli/stream_writer.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kComplaintLifetime = 3s;

radio::VdifOptions stream_of(const PacketFlags& flags, const StreamJob& job) {
  radio::VdifOptions stream = flags.vdif.resolve({}, 0, job.frame_bytes);
  if (job.real) stream.choice.real = job.real;
  if (!stream.start) stream.start = job.start;
  if (job.real && job.rate > 0)
    take_rate_of_graph(stream,
                       job.rate * job.frame_bytes / static_cast<double>(stream.shape.lanes() * sizeof(radio::Sample)));
  return stream;
}

// As far as the bookmarks say, the logs go on from there.
radio::Position first_wanted(const std::filesystem::path& memory) {
  const auto file = BookmarkFile::parse(read_text(memory / BookmarkFile::kName).value_or(""));
  Round first = kForever;
  for (const Bookmark& each : file.value_or(BookmarkFile{}).bookmarks) {
    if (!each.wanted.empty()) first = std::min(first, each.wanted.first);
  }
  return first < radio::kFar ? static_cast<radio::Position>(first) : 0;
}

}  // namespace

int receive_for_job(const PacketFlags& flags, const std::filesystem::path& memory) {
  prctl(PR_SET_NAME, "tidelock");  // See kRunningProgram.
  if (flags.listen.empty()) throw BadInput("a receiver that the cluster keeps needs --listen");
  EventLoop loop;
  Intake intake(flags, true);
  const JobFile job_file = JobFile::parse(read_text(memory / JobFile::kName).value_or(""));
  const StreamJob& job = job_file.job;
  if (job.frame_bytes == 0) throw Failure(memory.string() + " has no job");
  radio::VdifOptions stream = stream_of(flags, job);
  const double bytes_per_s = flags.make_receiver(stream, true)->bytes_per_s();
  const auto age_of = [&](std::int64_t unix_s) { return to_seconds(loop.unix_time()) - static_cast<double>(unix_s); };

  // It begins a while before the logs' end, since an antenna that is late may be behind its own flags.
  const radio::Position wanted = first_wanted(memory);
  double begin_s = static_cast<double>(wanted) / bytes_per_s;
  if (stream.start && age_of(*stream.start) > 0) begin_s = std::min(begin_s, age_of(*stream.start));
  stream.from = static_cast<Round>(std::max(0.0, begin_s - stream.max_gap_s / 2.0) * bytes_per_s / job.frame_bytes);
  const auto receiver = flags.make_receiver(stream, true);
  radio::Sequencer& sequencer = receiver->sequencer();
  std::set<std::int64_t> expected;
  const auto expect_origins = [&] {
    std::set<std::int64_t> origins = JobFile::parse(read_text(memory / JobFile::kName).value_or("")).origins;
    origins.insert({stream.start.value_or(0), job.rehearsal_origin_s});
    for (const std::int64_t origin_s : origins) {
      if (origin_s != 0 && age_of(origin_s) >= 0 && expected.insert(origin_s).second)
        sequencer.expect(0, loop.now() - from_seconds(age_of(origin_s)));
    }
  };
  expect_origins();
  sequencer.expect(wanted, loop.now());
  if (const auto ring = SampleRing::find(memory / kRingFile))
    sequencer.expect(static_cast<radio::Position>(ring->pulse().settled), ring->pulse().heard_at);

  // Again and again, since the wall clock may be set, or the other may stand still.
  const Ticker clock_reader(loop, 100ms, [&] {
    if (receiver->tally().taken == 0) expect_origins();  // Another run may have come to share the stream.
    if (stream.start && age_of(*stream.start) > 0)
      sequencer.set_origin(loop.now() - from_seconds(age_of(*stream.start)));
  });
  std::string told = "?";
  Time complained_at{};
  const auto complain = [&] {
    std::string complaint = intake.report_trouble();
    if (!complaint.empty()) complained_at = loop.now();
    if (complaint.empty() && loop.now() - complained_at < kComplaintLifetime) return;
    if (complaint != told && write_text(memory / kComplaintFile, complaint)) told = std::move(complaint);
  };
  const StreamWriter writer(loop, memory, intake, *receiver, job_file.opening);
  intake.start(loop, *receiver);
  complain();
  const Ticker complainer(loop, 1s, complain);
  // At --until it stays, or it would only be started again.
  const Ticker ender(loop, 20ms, [&] {
    if (intake.interrupted() && writer.is_done()) loop.stop();
  });
  loop.run();
  intake.report_end();
  return 0;
}

}  // namespace tidelock::cli
