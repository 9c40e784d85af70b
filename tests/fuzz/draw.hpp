// Turns a fuzzer's bytes into well-typed values, and into changes to encoded ones, so that its time goes to what lies
// behind the decoder.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <map>
#include <optional>

#include "core/checked_file.hpp"
#include "core/types.hpp"

namespace tidelock::fuzz {

class Draw : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  std::vector<std::uint64_t> known{kForever};  // Numbers that could not be guessed, such as a run's.

  std::size_t below(std::size_t end) { return ConsumeIntegralInRange<std::size_t>(0, end - 1); }
  Buffer bytes() { return Buffer(ConsumeBytesAsString(below(9) * (ConsumeBool() ? 8 : 1))); }

  std::uint64_t number() {
    switch (below(8)) {
      case 0:
      case 5: return below(2);
      case 6: return below(4);
      case 1: return below(256);
      case 2: return known[below(known.size())];
      case 3: return (std::uint64_t{1} << below(64)) + below(3) - 1;
      case 4: return UINT64_MAX - below(4);
      default: return ConsumeIntegral<std::uint64_t>();
    }
  }

  template <class T>
  T make() {
    T value{};
    fill(value);
    return value;
  }

  // One number, text or list somewhere inside it changes.
  Buffer mutate(const Buffer& encoded) {
    const msgpack::object_handle tree = unpack(encoded);
    msgpack::object root = tree.get();
    std::vector<msgpack::object*> places{&root};
    for (std::size_t i = 0; i < places.size(); ++i) {
      if (places[i]->type == msgpack::type::MAP) {
        for (msgpack::object_kv& entry : std::span(places[i]->via.map.ptr, places[i]->via.map.size)) {
          places.insert(places.end(), {&entry.key, &entry.val});
        }
      }
      if (places[i]->type != msgpack::type::ARRAY) continue;
      for (msgpack::object& item : std::span(places[i]->via.array.ptr, places[i]->via.array.size)) {
        places.push_back(&item);
      }
    }
    msgpack::zone zone;
    change(*places[below(places.size())], zone);
    return encode(root);
  }

  // The same for a file, which gets its checksum back.
  Buffer forge(const Buffer& file) {
    Buffer content = file.slice(sizeof(std::uint32_t));
    for (std::size_t count = 1 + below(3); count > 0; --count) content = mutate(content);
    return Buffer::join(encode_file(unpack(content).get()));
  }

  // For bytes that are not MessagePack: a word changes, or they are cut short.
  Buffer overwrite(const Buffer& bytes) {
    std::string text(bytes.text());
    if (text.size() < 8 || below(4) == 0) return bytes.slice(0, below(text.size() + 1));
    const std::uint64_t word = number();
    const std::size_t at = below(text.size() / 4 - 1) * 4;
    std::memcpy(&text[at], &word, ConsumeBool() ? 4 : 8);
    return Buffer(std::move(text));
  }

 private:
  // Some texts are themselves an encoded struct.
  std::string other_text(const std::string& text) {
    try {
      if (unpack(Buffer(text))->type == msgpack::type::ARRAY && below(8) > 0)
        return std::string(mutate(Buffer(text)).text());
    } catch (const Malformed&) {
    }
    return "m" + std::to_string(below(4));
  }

  void change(msgpack::object& object, msgpack::zone& zone) {
    switch (object.type) {
      case msgpack::type::BOOLEAN: object.via.boolean = !object.via.boolean; break;
      case msgpack::type::STR: object = msgpack::object(other_text(object.as<std::string>()), zone); break;
      case msgpack::type::MAP: object.via.map.size = below(object.via.map.size + 1); break;
      case msgpack::type::ARRAY: {
        auto items = object.as<std::vector<msgpack::object>>();
        items.resize(below(items.size() + 3), items.empty() ? msgpack::object(number()) : items.back());
        auto* const copy = static_cast<msgpack::object*>(zone.allocate_align(sizeof object * (items.size() + 1)));
        std::ranges::copy(items, copy);
        object.via.array = {static_cast<std::uint32_t>(items.size()), copy};
        break;
      }
      default: object = msgpack::object(number());
    }
  }

  template <class T>
  void fill(T& value) {
    if constexpr (HasFields<T>) {
      std::apply([this](auto&... fields) { (this->fill(fields), ...); }, value.fields());
    } else if constexpr (std::is_same_v<T, bool>) {
      value = ConsumeBool();
    } else if constexpr (std::is_floating_point_v<T>) {
      ConsumeData(&value, sizeof value);
    } else {
      value = static_cast<T>(number());
    }
  }
  void fill(Buffer& value) { value = bytes(); }
  void fill(std::string& text) {
    text = ConsumeBool() ? "m" + std::to_string(below(4)) : ConsumeRandomLengthString(16);
  }
  template <class T>
  void fill(std::optional<T>& value) {
    if (ConsumeBool()) value = make<T>();
  }
  template <class T>
  void fill(std::vector<T>& values) {
    for (std::size_t count = below(4); count > 0; --count) values.push_back(make<T>());
    if (std::is_scalar_v<T> && !values.empty() && below(8) == 7) values.resize(4096, T(values.back()));
  }
  template <class Key, class T>
  void fill(std::map<Key, T>& values) {
    for (std::size_t count = below(3); count > 0; --count) fill(values[make<Key>()]);
  }
};

}  // namespace tidelock::fuzz
