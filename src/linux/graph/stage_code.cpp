#include "linux/graph/stage_code.hpp"

#include "core/checksum.hpp"
#include "linux/graph/plugin.hpp"

// The assembler copies in the plugins that cmake/stage_code.cmake has linked.
#define TL_EMBED(name, path)                                                                  \
  asm(".pushsection .rodata\n" #name ":\n.incbin \"" path "\"\n" #name "_end:\n.popsection"); \
  extern "C" [[gnu::visibility("hidden")]] const std::byte name[], name##_end[];  // NOLINT(*-parentheses)

TL_EMBED(tidelock_reference_code, TIDELOCK_CODE_reference)
#ifdef TIDELOCK_CODE_radio
TL_EMBED(tidelock_radio_code, TIDELOCK_CODE_radio)
#endif

namespace tidelock {
namespace {

Plugin embedded(std::string family, ByteView code) { return {std::move(family), sha256(code), {nullptr, code}}; }

const std::vector<Plugin>& own_code() {
  static const std::vector<Plugin> kCode = {
      embedded("reference", {tidelock_reference_code, tidelock_reference_code_end}),
#ifdef TIDELOCK_CODE_radio
      embedded("radio", {tidelock_radio_code, tidelock_radio_code_end}),
#endif
  };
  return kCode;
}

}  // namespace

std::vector<Plugin> own_code_for(const Graph& graph) {
  std::vector<Plugin> used;
  for (const Plugin& family : own_code()) {
    const std::vector<StageType> types = built_in_family(family.name);
    const auto is_of_family = [&](const NodeSpec& node) {
      return std::ranges::count(types, node.stage, &StageType::name) > 0;
    };
    if (std::ranges::any_of(graph.nodes, is_of_family)) used.push_back(family);
  }
  return used;
}

bool is_own_code(const std::vector<Plugin>& built_in) {
  return std::ranges::all_of(built_in, [](const Plugin& family) {
    return std::ranges::count(own_code(), family.sha256, &Plugin::sha256) > 0;
  });
}

// It has no other built-in stage, whose name an old plugin may have taken since.
Catalog stages_of(const std::vector<Plugin>& built_in, const std::vector<Plugin>& plugins) {
  Catalog catalog;
  for (const Plugin& family : built_in) {
    catalog.add(is_own_code({family}) ? built_in_family(family.name) : stages_in(family), false);
  }
  for (const Plugin& plugin : plugins) load_plugin(plugin, catalog);
  return catalog;
}

}  // namespace tidelock
