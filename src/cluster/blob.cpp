#include "cluster/blob.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/patch.hpp"
#include "core/checksum.hpp"
#include "core/codec.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kChunkBytes = Store::kMaxValueBytes / 2;
constexpr std::size_t kMostGraphBytes = 1024 * kMiB;
constexpr Duration kRetry = 200ms;

std::string key_of(const BlobName& name, std::size_t chunk) { return blob_prefix(name) + std::to_string(chunk); }

}  // namespace

Buffer to_blob(const Graph& graph) { return make_patch({}, encode(graph)); }
Graph graph_in(const Buffer& blob) { return decode<Graph>(apply_patch({}, blob, kMostGraphBytes)); }

void load_blob(Loop& loop, const BlobName& name, Buffer blob, std::function<void(std::shared_ptr<const Graph>)> done) {
  if (blob.size() != name.size) return done(nullptr);
  const auto load = [name, blob = std::move(blob)] {
    return sha256(blob.view()) == name.sha256 ? std::make_shared<const Graph>(graph_in(blob)) : nullptr;
  };
  loop.offload(load, std::move(done));
}

void find_blob(Store& store, const BlobName& name, std::function<void(std::optional<bool>)> done) {
  store.get(first_key_of(name), kAbsent, [done = std::move(done)](const std::optional<Stored>& stored) {
    done(stored ? std::optional(stored->revision != kAbsent) : std::nullopt);
  });
}

bool is_whole(const BlobName& name, const std::map<std::string, Buffer>& chunks) {
  Buffers in_order;
  while (chunks.contains(key_of(name, in_order.size()))) in_order.push_back(chunks.at(key_of(name, in_order.size())));
  return sha256(Buffer::join(in_order).view()) == name.sha256;
}

BlobUpload::BlobUpload(Loop& loop, Store& store, Buffer blob, std::function<void(BlobName)> done)
    : loop_(loop),
      store_(store),
      blob_(std::move(blob)),
      name_{sha256(blob_.view()), blob_.size()},
      done_(std::move(done)) {
  put_from(0);
}

void BlobUpload::put_from(std::size_t offset) {
  store_.put(key_of(name_, offset / kChunkBytes), blob_.slice(offset, kChunkBytes), kAnyRevision,
             life_.guard([this, offset](PutResult result, Revision) {
               if (result != PutResult::ok)
                 return loop_.after(kRetry, life_.guard([this, offset] { put_from(offset); }));
               if (offset + kChunkBytes < blob_.size()) return put_from(offset + kChunkBytes);
               std::exchange(done_, nullptr)(name_);
             }));
}

std::shared_ptr<const Graph> GraphCache::get(const BlobName& name) {
  if (name != name_) {
    name_ = name;
    chunks_.clear();
    graph_.reset();
    failing_since_.reset();
    life_.renew();
    if (name.size > 0) get_next();
  }
  return graph_;
}

void GraphCache::get_next() {
  store_.get(key_of(name_, chunks_.size()), kAbsent, life_.guard([this](const std::optional<Stored>& stored) {
    failing_since_ = stored ? std::nullopt : std::optional(failing_since_.value_or(loop_.now()));
    if (!stored || stored->value.empty()) return loop_.after(kRetry, life_.guard([this] { get_next(); }));
    chunks_.push_back(stored->value);
    if (Buffer::total_size(chunks_) < name_.size) return get_next();
    blob_ = Buffer::join(std::exchange(chunks_, {}));
    load_blob(loop_, name_, blob_, life_.guard([this](std::shared_ptr<const Graph> graph) {
      graph_ = std::move(graph);
      if (graph_) return on_loaded_();
      spdlog::error("the graph in etcd is not the one that was submitted; submit it again");
      loop_.after(10 * kRetry, life_.guard([this] { get_next(); }));
    }));
  }));
}

}  // namespace tidelock
