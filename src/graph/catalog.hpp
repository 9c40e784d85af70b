// The stages that a graph can name: those built in, and those of its plugins.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/types.hpp"

namespace tidelock {

class Catalog {
 public:
  void add(std::vector<StageType> types, bool from_plugin);  // Throws BadInput if a name is taken.
  const StageType* find(const std::string& name) const;
  bool from_plugin(const std::string& name) const;
  std::vector<std::string> names() const;

 private:
  struct Entry {
    StageType type;
    bool from_plugin = false;
  };
  std::map<std::string, Entry> entries_;
};

Catalog built_in_stages();
std::vector<StageType> built_in_family(std::string_view name);  // "reference" or "radio".

}  // namespace tidelock
