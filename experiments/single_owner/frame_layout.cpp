#include "single_owner/frame_layout.h"

#include "protocol/wire/frames.h"

namespace tallytree::experiments {

void split_requests(ByteView frame, const FrameFilter::Send& send) {
  Decoder decoder(frame);
  const auto header = decoder.read<UpHeader>();
  if (decoder.is_empty()) {
    send(frame);
  }
  Bytes output;
  while (!decoder.is_empty()) {
    RequestRun run = decoder.read<RequestRun>();
    for (Decoder requests(run.requests); !requests.is_empty(); ++run.first_sequence) {
      const ByteView remainder = requests.get_remainder();
      run.requests = remainder.substr(0, get_encoded_size(requests.read<ByteView>()));
      output.clear();
      append_encoded(output, header, run);
      send(output);
    }
  }
}

void split_answers(ByteView frame, const FrameFilter::Send& send) {
  Decoder decoder(frame);
  DownHeader header = decoder.read<DownHeader>();
  const DownHeader original_header = header;
  const bool needs_own_frame = decoder.is_empty() || header.directory_update;
  header.directory_update.reset();
  Bytes output;
  while (!decoder.is_empty()) {
    const auto run = decoder.read<AnswerRun>();
    for (std::uint32_t offset = 0; offset < run.count; ++offset) {
      const AnswerRun single{run.lane, run.first_sequence + offset, 1,
                             run.answer.select_request(offset)};
      output.clear();
      append_encoded(output, header, single);
      send(output);
    }
  }
  if (needs_own_frame) {
    send(encode(original_header));
  }
}

void rewrite_requests(ByteView frame, void (*rewrite)(ByteView requests, Bytes& output),
                      Bytes& output) {
  Decoder decoder(frame);
  append_encoded(output, decoder.read<UpHeader>());
  Bytes requests;
  while (!decoder.is_empty()) {
    RequestRun run = decoder.read<RequestRun>();
    requests.clear();
    rewrite(run.requests, requests);
    run.requests = requests;
    append_encoded(output, run);
  }
}

}  // namespace tallytree::experiments
