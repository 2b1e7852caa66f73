#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "loadtest/check/history.h"
#include "loadtest/check/key_text.h"
#include "loadtest/load/scenario.h"

namespace tallytree {

[[nodiscard]] Bytes encode_resp_command(const std::vector<std::string>& arguments);

// Copies requests from templates, so that a claim costs one copy and the digits of its key.
// Thread-safe.
class RequestEncoder {
 public:
  RequestEncoder(ClientProtocol protocol, const std::string& token, std::uint64_t run_id,
                 const std::vector<HistorySale>& sales, const SaleOptions& options,
                 std::size_t max_key_size = kKeyTextSize, const TourTraffic& tour = {},
                 Duration timeout = RetryOptions().timeout);

  void append_request(const ClaimRecord& claim, Bytes& output) const {
    const KeyTraits traits = derive_key_traits(tour_, get_key_id(claim));
    const std::size_t sale_index = select_form(traits) * sales_.size() + claim.sale;
    append_template(claims_[(sale_index * max_quantity_ + claim.quantity - 1) * key_size_count_ +
                            select_key_size(claim.key_index)],
                    get_key_id(claim), traits.customer, output);
  }

  void append_request(const ReadRecord& read, Bytes& output) const { output += reads_[read.sale]; }
  // Always uses RESP.
  void append_request(const HoldRecord& record, Bytes& output) const;
  // These append one batch request. The records share their action.
  void append_batch(std::span<ClaimRecord* const> claims, Bytes& output) const;
  void append_batch(std::span<HoldRecord* const> records, Bytes& output) const;

 private:
  struct ClaimTemplate {
    Bytes text;
    // The distance from the start of the key, after its tag, to the end of `text`.
    std::size_t key_suffix_size = 0;
  };

  struct BatchFormat {
    std::string_view http_action;
    // Without the prefix "SALE." or "SALES.".
    std::string_view resp_command;
    // Starts the JSON array of the quantities or times. Empty if the keys have no such argument.
    std::string_view argument_array_start;
    // Whether each claim has a min_quantity and a waitlist.
    bool has_options = false;
  };

  // The forms of a claim in a tour: plain, with a waitlist or with a sale list, and each of those
  // with min_quantity.
  static constexpr std::size_t kTourFormCount = 6;
  [[nodiscard]] std::size_t select_form(const KeyTraits& traits) const {
    return !tour_.is_enabled ? 0
                             : (traits.has_sale_list    ? 2
                                : traits.joins_waitlist ? 1
                                                        : 0) +
                                   (traits.has_min_quantity ? kTourFormCount / 2 : 0);
  }
  void add_claim_templates(std::uint64_t run_id, bool needs_expiry);
  [[nodiscard]] static ClaimTemplate create_template(Bytes text, std::uint64_t run_id);
  void append_template(const ClaimTemplate& request, KeyId key, KeyId customer,
                       Bytes& output) const {
    output += request.text;
    char* key_text = output.data() + output.size() - request.key_suffix_size;
    replace_key_id(key_text, key);
    if (tour_.is_enabled) {
      replace_customer_id(key_text - kTagTextSize, customer);
    }
  }

  // A multiplicative hash, so that consecutive keys have unrelated sizes.
  [[nodiscard]] std::size_t select_key_size(std::uint32_t key_index) const {
    return (std::uint64_t{key_index * 0x9E3779B9U} * key_size_count_) >> 32U;
  }

  template <typename Record>
  void append_batch(const BatchFormat& format, std::span<Record* const> records,
                    Bytes& output) const;
  template <typename Record>
  void append_resp_batch(const BatchFormat& format, std::span<Record* const> records,
                         Bytes& output) const;
  template <typename Record>
  void append_http_batch(const BatchFormat& format, std::span<Record* const> records,
                         Bytes& output) const;
  // These append an argument of a command, or an element of a JSON array with its comma.
  void append_batch_key(KeyId key, Bytes& output) const;
  template <typename Record>
  void append_batch_sale(const Record& record, Bytes& output) const;
  void append_batch_min_quantity(const ClaimRecord& claim, Bytes& output) const;
  void append_batch_waitlist(const ClaimRecord& claim, Bytes& output) const;
  void append_batch_argument(const ClaimRecord& claim, Bytes& output) const;
  void append_batch_argument(const HoldRecord& record, Bytes& output) const;

  TourTraffic tour_;
  bool is_resp_;
  // Whether some claims have options or a sale list.
  bool has_options_;
  // False with only one sale, whose batches name it once.
  bool has_sale_per_key_;
  // Whether a batch of claims lists their quantities.
  bool has_quantities_;
  std::string headers_;
  std::vector<ClaimTemplate> batch_keys_;  // By key size.
  std::vector<Bytes> batch_quantities_;    // By quantity - 1.
  std::vector<Bytes> batch_sales_;         // By sale.
  std::vector<Bytes> batch_lists_;         // By sale: its sale list.
  std::vector<HistorySale> sales_;
  std::vector<ClaimTemplate> keys_;  // By key size.
  std::size_t max_quantity_;
  std::size_t key_size_count_;
  std::vector<ClaimTemplate> claims_;  // By form, sale, quantity and key size.
  std::vector<Bytes> reads_;
};

}  // namespace tallytree
