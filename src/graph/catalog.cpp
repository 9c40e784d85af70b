#include "graph/catalog.hpp"

#include <fmt/format.h>

#include "core/error.hpp"
#include "reference/reference.hpp"

#ifdef TIDELOCK_RADIO
#include "radio/stages/radio.hpp"
#endif

namespace tidelock {

void Catalog::add(std::vector<StageType> types, bool from_plugin) {
  for (StageType& type : types) {
    const std::string name = type.name;
    if (!type.make) throw BadInput(fmt::format("stage '{}' cannot be made; set its `make`", name));
    if (!entries_.emplace(name, Entry{std::move(type), from_plugin}).second) {
      throw BadInput(fmt::format("there is already a stage named '{}'; rename it", name));
    }
  }
}

const StageType* Catalog::find(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.type;
}

bool Catalog::from_plugin(const std::string& name) const { return find(name) && entries_.at(name).from_plugin; }

std::vector<std::string> Catalog::names() const {
  std::vector<std::string> names;
  names.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) names.push_back(name);
  return names;
}

std::vector<StageType> built_in_family(std::string_view name) {
#ifdef TIDELOCK_RADIO
  if (name == "radio") return radio::stages();
#endif
  return name == "reference" ? reference::stages() : std::vector<StageType>();
}

Catalog built_in_stages() {
  Catalog catalog;
  for (const char* family : {"reference", "radio"}) catalog.add(built_in_family(family), false);
  return catalog;
}

}  // namespace tidelock
