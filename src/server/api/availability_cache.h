#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/gateway/client_port.h"

namespace tallytree {

// The encoded availability of the tours that clients have recently requested. Each encoding is made
// once per update, by the first request that needs it. Not thread-safe.
class AvailabilityCache {
 public:
  // The gateway stays subscribed to the root's counts for this long after a request.
  static constexpr Duration kIdleTimeout = 60s;
  // Bounds the cost of a tour whose records change with every frame.
  static constexpr Duration kMinUpdateInterval = 100ms;

  // One version of one tour's availability.
  class Document {
   public:
    // Depends only on the content, so every gateway has the same.
    [[nodiscard]] std::uint64_t get_entity_tag() const { return entity_tag_; }
    [[nodiscard]] const Bytes& get_json() const { return json_; }
    [[nodiscard]] const Bytes& get_gzip();
    [[nodiscard]] const Bytes& get_resp();

   private:
    friend class AvailabilityCache;

    struct Row {
      std::string sale;
      SaleState state = SaleState::kOpen;
      SeatCount capacity = 0;
      SeatCount remaining = 0;
      SeatCount returned = 0;
      SeatCount waiting = 0;

      friend bool operator==(const Row&, const Row&) = default;
    };

    void set_rows(std::vector<Row> rows);

    // By sale name.
    std::vector<Row> rows_;
    std::uint64_t entity_tag_ = 0;
    Bytes json_;
    // Empty until the first use.
    Bytes gzip_;
    Bytes resp_;
    // The cache's change_count_ and the time when rows_ were last compared with the gateway's.
    std::uint64_t change_count_ = 0;
    TimePoint update_time_ = TimePoint::min();
  };

  // Returns true while the cache needs the root's counts.
  [[nodiscard]] bool is_active() const { return request_time_ != kNever; }
  void record_request(TimePoint now) { request_time_ = now; }
  // Frees everything after kIdleTimeout without a request.
  void expire_documents(TimePoint now);
  // Must be called when a sale's record or the counts have changed.
  void record_change() { ++change_count_; }
  // True from a confirmation of the gateway's directory by the root until an outage or the expiry.
  void set_confirmed(bool is_confirmed) { is_confirmed_ = is_confirmed && is_active(); }
  // Returns nullptr unless the directory is confirmed and `port` has the counts. The result is
  // valid until the next call of a method that is not const.
  [[nodiscard]] Document* find_document(const TourRecord& tour, const ClientPort& port,
                                        TimePoint now);

 private:
  boost::unordered_flat_map<TourId, Document> documents_;
  std::uint64_t change_count_ = 1;
  TimePoint request_time_ = kNever;
  bool is_confirmed_ = false;
};

}  // namespace tallytree
