#include "radio/correlator/time_remarks.hpp"

#include <algorithm>
#include <regex>

namespace tidelock::radio {
namespace {

std::regex pattern(const std::string& text) { return std::regex(text, std::regex::icase); }

// A clause that is about the times themselves, unlike "dwell time in minutes" or "local time is UTC+2".
std::string times_are(const std::string& what) {
  return R"((^|[,;.:(-] {0,9})((all|the|start|scan) ){0,3}(times?|timestamps|time ?zone|tz|offsets?)\W{1,9})"
         R"(((are|is|all|given|in|from|after|since|the|start)\W{1,9}){0,6}()" +
         what + R"()(?![a-z]|\)? ?[:=] ?\d))";
}

bool states_other_scale(const Remark& remark) {
  static const std::regex kOther = pattern(
      times_are(R"(local|tai|gps|tt|tdb|(utc?|gmt) ?[-+](?=0?[1-9])|(sa|a[cew]|nz|[cemphj])[sd]t|[ce]es?t|bst|ist)") +
      R"(|^(in )?local times?\W{0,9}($|field|name|source|target))");
  static const std::regex kConverted = pattern("converted to utc?\\b");
  return std::regex_search(remark.text, kOther) && !std::regex_search(remark.text, kConverted);
}

bool states_utc(const Remark& remark) {
  static const std::regex kUtc = pattern(times_are(R"((utc?|gmt)(?! ?[-+]0?[1-9]))"));
  return std::regex_search(remark.text, kUtc);
}

bool states_other_unit(const Remark& remark) {
  static const std::regex kOther = pattern(times_are("mins?|minutes|hours|hrs|ms|milliseconds"));
  return std::regex_search(remark.text, kOther);
}

bool lacks_zone(const std::string& time) {
  static const std::regex kZone = pattern(":.*[-+a-z]");
  return !time.starts_with('+') && !std::regex_search(time, kZone);
}

bool has_unit(const std::string& time) { return time.starts_with('+') && number_in<double>(time) != 0; }

}  // namespace

void check_time_remarks(std::span<const Remark> remarks, const std::string& path, std::span<const std::string> times) {
  // Beside "times in UTC", a zone is the site's.
  const bool assumes_utc = std::ranges::any_of(times, lacks_zone) && std::ranges::none_of(remarks, states_utc);
  const bool assumes_seconds = std::ranges::any_of(times, has_unit);
  for (const Remark& remark : remarks) {
    if (!(assumes_utc && states_other_scale(remark)) && !(assumes_seconds && states_other_unit(remark))) continue;
    throw BadInput(
        fmt::format("{}:{}: the comment '{}' gives another scale or unit than the times would be read in; write each "
                    "in UTC, or with its zone as 2027-03-01T07:00+02, or as +SECONDS, and reword it",
                    path, remark.line, remark.text));
  }
}

}  // namespace tidelock::radio
