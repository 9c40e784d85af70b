#include "radio/correlator/lines.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "core/utc.hpp"

namespace tidelock::radio {

std::string plain_text(std::string text) {
  boost::replace_all(text, "\uFEFF", "");
  boost::replace_all(text, "\r\n", "\n");
  boost::replace_all(text, "\r", "\n");
  boost::replace_all(text, "\u00A0", " ");
  boost::replace_all(text, "\u2212", "-");
  return text;
}

std::vector<std::string> words_of(const std::string& line) {
  std::istringstream stream(plain_text(line.substr(0, line.find('#'))));
  std::vector<std::string> words;
  for (std::string word; stream >> word;) {
    if (!words.empty() && word.find(':') != std::string::npos && read_utc(words.back() + ' ' + word)) {
      words.back() += ' ' + word;
    } else {
      words.push_back(word);
    }
  }
  return words;
}

void for_each_raw_line(const std::string& text, const std::string& path,
                       const std::function<void(const std::string&)>& take) {
  insist(text.find('\0') == std::string::npos,
         path + " is in UTF-16, or is not text; save it as text or CSV, in UTF-8");
  std::istringstream lines(plain_text(text));
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    try {
      take(line);
    } catch (const BadInput& error) {
      throw BadInput(fmt::format("{}:{}: {}", path, number, error.what()));
    }
  }
}

void for_each_line(const std::string& text, const std::string& path, const std::function<void(Words)>& take) {
  for_each_raw_line(text, path, [&](const std::string& line) {
    if (const auto words = words_of(line); !words.empty()) take(words);
  });
}

}  // namespace tidelock::radio
