#include "count_only/count_frames.h"

#include "single_owner/owner_state.h"

namespace tallytree::experiments {
namespace {

// An upward frame is an UpHeader followed by CountRuns.
struct CountRun {
  LaneIndex lane = 0;
  SequenceNumber first_sequence = 0;
  // The ByteView is one request that is not a claim.
  std::variant<CountedClaims, ByteView> content;
};

void append_count_runs(const RequestRun& run, Bytes& output) {
  SequenceNumber sequence = run.first_sequence;
  CountedClaims claims;
  const auto append_claims = [&] {
    if (claims.count > 0) {
      append_encoded(output, CountRun{run.lane, sequence - claims.count, claims});
      claims = {};
    }
  };
  for (Decoder requests(run.requests); !requests.is_empty(); ++sequence) {
    const auto request = requests.read<ByteView>();
    if (!is_request_of_type<ClaimRequest>(request)) {
      append_claims();
      append_encoded(output, CountRun{run.lane, sequence, request});
      continue;
    }
    const auto claim = std::get<ClaimRequest>(decode<Request>(request));
    if (claim.sale_id != claims.sale_id || claim.quantity != claims.quantity) {
      append_claims();
    }
    claims = {claim.sale_id, claim.quantity, claims.count + 1};
  }
  append_claims();
}

void send_counts(ByteView frame, const FrameFilter::Send& send) {
  Decoder decoder(frame);
  Bytes output = encode(decoder.read<UpHeader>());
  while (!decoder.is_empty()) {
    append_count_runs(decoder.read<RequestRun>(), output);
  }
  send(output);
}

void expand_counts(ByteView frame, Bytes& output) {
  Decoder decoder(frame);
  append_encoded(output, decoder.read<UpHeader>());
  Bytes requests;
  while (!decoder.is_empty()) {
    const auto run = decoder.read<CountRun>();
    requests.clear();
    if (const auto* claims = std::get_if<CountedClaims>(&run.content)) {
      if (claims->count > kMaxAnswerRunCount) {
        throw DecodeError("claim count exceeds the limit of one frame");
      }
      const Bytes request =
          encode(encode(Request(ClaimRequest{claims->sale_id, claims->quantity})));
      for (std::uint32_t index = 0; index < claims->count; ++index) {
        requests += request;
      }
    } else {
      append_encoded(requests, std::get<ByteView>(run.content));
    }
    append_encoded(output, RequestRun{run.lane, run.first_sequence, requests});
  }
}

}  // namespace

FrameFilter create_count_filter() {
  return {.send_upward = send_counts, .restore_upward = expand_counts};
}

}  // namespace tallytree::experiments
