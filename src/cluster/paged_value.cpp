#include "cluster/paged_value.hpp"

#include <fmt/format.h>

#include "cluster/records.hpp"
#include "core/checksum.hpp"
#include "core/codec.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kPageBytes = Store::kMaxValueBytes / 2;

struct Root {
  bool side = false;
  std::uint64_t pages = 0;
  std::string sha256;
  TL_FIELDS(side, pages, sha256)
};

Root root_in(const Buffer& stored) { return is_paged(stored) ? decode<Root>(stored.slice(1)) : Root{}; }

std::string key_of(const std::string& key, const Root& root, std::size_t page) {
  return fmt::format("{}/{:d}/{}", key, root.side, page);
}

}  // namespace

void PagedValue::get(Found done) {
  store_.get(key_, kAbsent, life_.guard([this, done = std::move(done)](const std::optional<Stored>& root) {
    if (root) root_ = root->value;
    root&& is_paged(root->value) ? get_pages(*root, {}, done) : done(root);
  }));
}

void PagedValue::get_pages(const Stored& root, Buffers pages, Found done) {
  const Root named = root_in(root.value);
  if (pages.size() < named.pages) {
    return store_.get(key_of(key_, named, pages.size()), kAbsent,
                      life_.guard([this, root, pages, done](const std::optional<Stored>& page) {
                        if (!page) return done(std::nullopt);
                        Buffers more = pages;
                        more.push_back(page->value);
                        get_pages(root, std::move(more), done);
                      }));
  }
  const Buffer value = Buffer::join(pages);
  if (sha256(value.view()) == named.sha256) return done(Stored{root.revision, value});
  store_.get(key_, kAbsent, life_.guard([this, root, done = std::move(done)](const std::optional<Stored>& now) {
    if (now && now->value != root.value) return get(done);  // A writer has overtaken us.
    done(now ? std::optional(Stored{now->revision}) : std::nullopt);
  }));
}

void PagedValue::put(const Buffer& value, Revision expected, Store::Written done) {
  if (value.size() <= kPageBytes) return put_pages(value, {}, 0, expected, std::move(done));
  const Root next{!root_in(root_).side, (value.size() + kPageBytes - 1) / kPageBytes, sha256(value.view())};
  put_pages(mark_as_paged(encode(next)), value, 0, expected, std::move(done));
}

void PagedValue::put_pages(const Buffer& root, const Buffer& value, std::size_t page, Revision expected,
                           Store::Written done) {
  const bool is_last = (page + 1) * kPageBytes >= value.size();
  std::vector<Change> also;
  if (!value.empty())
    also.push_back({Change::Kind::put, key_of(key_, root_in(root), page), value.slice(page * kPageBytes, kPageBytes)});
  store_.commit(key_, is_last ? root : root_, expected, std::move(also),
                life_.guard([=, this](PutResult result, Revision revision) {
                  if (result == PutResult::ok && !is_last) return put_pages(root, value, page + 1, revision, done);
                  if (result == PutResult::ok) root_ = root;
                  done(result, revision);
                }));
}

}  // namespace tidelock
