#include "linux/streams/stream_texts.hpp"

#include <fmt/format.h>

#include <sstream>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

constexpr std::string_view kCommandLine = "\ncommand ";  // The last, since a command may have several lines.

std::string check_line(const std::string& text) {
  return fmt::format("checksum {:08x}\n", checksum(std::as_bytes(std::span(text))));
}

std::string lines_of(const JobFile& file) {
  const StreamJob& job = file.job;
  std::string text = fmt::format("frame {}\nrate {}\n", job.frame_bytes, job.rate);
  if (job.start) text += fmt::format("start {}\n", *job.start);
  if (job.real) text += fmt::format("real {:d}\n", *job.real);
  text += fmt::format("origin {}\n", job.rehearsal_origin_s);
  for (const std::int64_t origin : file.origins) text += fmt::format("wanted_origin {}\n", origin);
  for (const auto& [run, feed] : file.feeds) text += fmt::format("open {:016x} {}\n", run, feed);
  return fmt::format("{}opening {}{}{}\n", text, file.opening, kCommandLine, job.command);
}

}  // namespace

std::string JobFile::text() const {
  const std::string lines = lines_of(*this);
  return check_line(lines) + lines;
}

JobFile JobFile::parse(const std::string& text, std::optional<StreamId> stream) {
  JobFile file;
  const bool has_checksum = text.starts_with("checksum ");
  if (has_checksum && !text.starts_with(check_line(text.substr(text.find('\n') + 1)))) return file;
  const std::size_t at = text.find(kCommandLine);
  if (at == std::string::npos || !text.ends_with('\n')) return file;
  file.job.command = text.substr(at + kCommandLine.size(), text.size() - 1 - at - kCommandLine.size());
  std::istringstream lines(text.substr(0, at));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream values(line);
    std::string word;
    values >> word;
    if (word == "frame") values >> file.job.frame_bytes;
    if (word == "rate") values >> file.job.rate;
    if (word == "start") values >> file.job.start.emplace();
    if (word == "real") values >> file.job.real.emplace();
    if (word == "origin") values >> file.job.rehearsal_origin_s;
    if (std::int64_t origin = 0; word == "wanted_origin" && values >> origin) file.origins.insert(origin);
    if (word == "opening") values >> file.opening;
    std::pair<RunId, LogId> feed;
    if (word == "open" && values >> std::hex >> feed.first >> std::dec >> feed.second) file.feeds.insert(feed);
  }
  return has_checksum || !stream || name_of_job(file.job) == stream ? file : JobFile{};
}

std::string BookmarkFile::text() const {
  std::string text;
  for (const Bookmark& each : bookmarks) {
    text += fmt::format("wanted {:016x} {} {} {}\n", each.run, each.feed, each.wanted.first, each.wanted.end);
    for (const ByteSpan span : each.kept.runs()) text += fmt::format("kept {} {}\n", span.first, span.end);
  }
  return text + check_line(text);
}

std::optional<BookmarkFile> BookmarkFile::parse(const std::string& text) {
  const std::string body = text.substr(0, text.rfind("checksum "));
  if (text != body + check_line(body)) return std::nullopt;
  BookmarkFile file;
  std::istringstream lines(body);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream values(line);
    std::string word;
    values >> word;
    if (word == "wanted") {
      Bookmark& each = file.bookmarks.emplace_back();
      values >> std::hex >> each.run >> std::dec >> each.feed >> each.wanted.first >> each.wanted.end;
    }
    ByteSpan span;
    if (word == "kept" && !file.bookmarks.empty() && values >> span.first >> span.end)
      file.bookmarks.back().kept.add(span);
  }
  return file;
}

ByteSet BookmarkFile::needed() const {
  ByteSet bytes;
  for (const Bookmark& each : bookmarks) {
    bytes.add(each.wanted);
    bytes.add(each.kept);
  }
  return bytes;
}

StreamId name_of_stream(const std::string& description) {
  return std::stoull(sha256(std::as_bytes(std::span(description))).substr(0, 16), nullptr, 16);
}

StreamId name_of_job(const StreamJob& job) {
  JobFile file{job};
  file.job.rehearsal_origin_s = 0;
  return name_of_stream(lines_of(file));
}

}  // namespace tidelock
