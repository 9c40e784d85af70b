// One table of a TOML file, read strictly. Every complaint is a BadInput: `file:line: problem; remedy`.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/types.hpp"

namespace tidelock {

class Section {
 public:
  static Section parse(std::string_view text, const std::string& path);

  // Names the line of `key`, or the table's own if it has no such key.
  [[noreturn]] void fail(std::string_view key, std::string_view problem, std::string_view remedy) const;
  void allow_only(const std::vector<std::string>& keys) const;
  bool has(std::string_view key) const;
  bool has_list(std::string_view key) const;

  // Checks kind and range. Refuses an absent key, unless there is a fallback.
  Value value(const Parameter& parameter) const;
  std::string text(const std::string& key) const;
  std::string name(const std::string& key) const;  // Text that is safe in a path, a URL or a metric's label.

  // Each key that has a Value, whoever asks for it. Whole numbers count as such, even if they are written as 2.0.
  std::map<std::string, Value> values() const;

  // These are empty if the key is absent.
  std::vector<std::string> texts(std::string_view key) const;
  Section table(std::string_view key) const;
  std::vector<Section> tables(std::string_view key) const;

 private:
  struct Place;  // Keeps toml++, which is slow to compile, out of this header.
  explicit Section(Place place);
  std::shared_ptr<const Place> place_;
};

// A graph file, written anew and without its comments, with those parameters set for those nodes. The tables that
// `submit` adds for a guest are left out.
std::string with_parameters(std::string_view text, const std::map<NodeId, std::map<std::string, Value>>& changes);

}  // namespace tidelock
