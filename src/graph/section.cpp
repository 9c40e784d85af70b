#include "graph/section.hpp"

// toml++ 3.3 asserts on some malformed files that its next check refuses properly.
#define TOML_ASSERT(condition) static_cast<void>(0)
#define TOML_ENABLE_FORMATTERS 0
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>

#include "core/error.hpp"
#include "core/suggest.hpp"

namespace tidelock {
namespace {

struct File {
  std::string path;
  toml::table root;
  toml::table nothing;  // Stands in for absent tables.
};

template <class T>
std::optional<T> scalar(const toml::node& node) {
  if constexpr (std::is_same_v<T, double>) {
    if (const auto* whole = node.as_integer()) return static_cast<double>(whole->get());
  }
  return node.value_exact<T>();
}

template <class T>
std::optional<std::vector<T>> list(const toml::node& node) {
  if (!node.is_array()) return std::nullopt;
  std::vector<T> values;
  for (const toml::node& element : *node.as_array()) {
    const std::optional<T> value = scalar<T>(element);
    if (!value) return std::nullopt;
    values.push_back(*value);
  }
  return values;
}

std::optional<Value> convert(const toml::node& node, Kind kind) {
  switch (kind) {
    case Kind::integer: return scalar<std::int64_t>(node);
    case Kind::real: return scalar<double>(node);
    case Kind::boolean: return scalar<bool>(node);
    case Kind::text: return scalar<std::string>(node);
    case Kind::integers: return list<std::int64_t>(node);
    case Kind::reals: return list<double>(node);
  }
  return std::nullopt;
}

std::string_view describe(Kind kind) {
  constexpr std::array kNames{"a whole number",          "a number",         "true or false", "text in quotes",
                              "a list of whole numbers", "a list of numbers"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::span<const std::int64_t> integers_in(const Value& value) {
  if (const auto* one = std::get_if<std::int64_t>(&value)) return {one, 1};
  if (const auto* many = std::get_if<std::vector<std::int64_t>>(&value)) return *many;
  return {};
}

bool fits_a_name(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '_' || c == '-';
}

}  // namespace

struct Section::Place {
  std::shared_ptr<const File> file;
  const toml::table* table;
  toml::source_index line;
};

Section::Section(Place place) : place_(std::make_shared<const Place>(std::move(place))) {}

Section Section::parse(std::string_view text, const std::string& path) {
  try {
    const auto file = std::make_shared<const File>(File{path, toml::parse(text), {}});
    return Section({file, &file->root, 1});
  } catch (const toml::parse_error& error) {
    throw BadInput(fmt::format("{}:{}: {}; correct the TOML near column {}", path, error.source().begin.line,
                               error.description(), error.source().begin.column));
  }
}

void Section::fail(std::string_view key, std::string_view problem, std::string_view remedy) const {
  const toml::node* node = place_->table->get(key);
  const auto line = node ? node->source().begin.line : place_->line;
  throw BadInput(fmt::format("{}:{}: {}; {}", place_->file->path, line, problem, remedy));
}

void Section::allow_only(const std::vector<std::string>& keys) const {
  for (const auto& entry : *place_->table) {
    const std::string_view key = entry.first.str();
    if (std::ranges::find(keys, key) == keys.end()) fail(key, fmt::format("unknown key '{}'", key), suggest(key, keys));
  }
}

bool Section::has(std::string_view key) const { return place_->table->contains(key); }

Value Section::value(const Parameter& parameter) const {
  const std::string& key = parameter.name;
  if (!has(key) && parameter.fallback) return *parameter.fallback;
  if (!has(key)) fail(key, fmt::format("'{}' is missing", key), fmt::format("set it to {}", describe(parameter.kind)));

  const std::optional<Value> value = convert(*place_->table->get(key), parameter.kind);
  if (!value) fail(key, fmt::format("'{}' has the wrong type", key), fmt::format("use {}", describe(parameter.kind)));
  for (const std::int64_t number : integers_in(*value)) {
    if (number >= parameter.min && number <= parameter.max) continue;
    fail(key, fmt::format("{} = {} is out of range", key, number),
         fmt::format("use {} to {}", parameter.min, parameter.max));
  }
  return *value;
}

std::string Section::text(const std::string& key) const { return std::get<std::string>(value({key, Kind::text})); }

std::string Section::name(const std::string& key) const {
  constexpr std::size_t kLongestName = 128;
  std::string name = text(key);
  if (name.empty() || name.size() > kLongestName || !std::ranges::all_of(name, fits_a_name)) {
    fail(key, fmt::format("'{}' is not a name", name),
         fmt::format("use 1 to {} letters, digits, '_' and '-'", kLongestName));
  }
  return name;
}

std::vector<std::string> Section::texts(std::string_view key) const {
  if (!has(key)) return {};
  const auto texts = list<std::string>(*place_->table->get(key));
  if (!texts) fail(key, fmt::format("'{}' has the wrong type", key), fmt::format(R"(write {} = ["...", "..."])", key));
  return *texts;
}

Section Section::table(std::string_view key) const {
  if (!has(key)) return Section({place_->file, &place_->file->nothing, place_->line});
  const toml::table* table = place_->table->get(key)->as_table();
  if (!table) fail(key, fmt::format("'{}' is not a table", key), fmt::format("write {} = {{ key = value }}", key));
  return Section({place_->file, table, table->source().begin.line});
}

std::vector<Section> Section::tables(std::string_view key) const {
  if (!has(key)) return {};
  const toml::array* array = place_->table->get(key)->as_array();
  if (!array || !(array->empty() || array->is_array_of_tables())) {
    fail(key, fmt::format("'{}' is not a list of tables", key), fmt::format("start each with [[{}]]", key));
  }
  std::vector<Section> sections;
  for (const toml::node& node : *array) {
    sections.push_back(Section({place_->file, node.as_table(), node.source().begin.line}));
  }
  return sections;
}

}  // namespace tidelock
