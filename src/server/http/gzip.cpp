#include "server/http/gzip.h"

#include <isa-l/igzip_lib.h>

#include <boost/beast/http/rfc7230.hpp>
#include <memory>
#include <vector>

#include "base/invariant.h"
#include "server/pipeline/text.h"

namespace tallytree::http {

// RFC 9110, section 12.5.3.
bool accepts_gzip(std::string_view field_value) {
  bool accepts_any = false;
  for (const auto& [coding, parameters] : boost::beast::http::ext_list(field_value)) {
    bool is_accepted = true;
    for (const auto& [name, value] : parameters) {
      const bool is_zero = value.find_first_not_of("0.") == std::string_view::npos;
      is_accepted = is_accepted && !(equals_ignoring_case(name, "q") && is_zero);
    }
    if (equals_ignoring_case(coding, "gzip")) {
      return is_accepted;
    }
    accepts_any = coding == "*" ? is_accepted : accepts_any;
  }
  return accepts_any;
}

Bytes compress_gzip(ByteView input) {
  // Exceeds the header, the trailer and the overhead of stored blocks.
  Bytes output(input.size() + input.size() / 8 + 1024, '\0');
  std::vector<std::uint8_t> level_buffer(ISAL_DEF_LVL2_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  stream->level = 2;
  stream->level_buf = level_buffer.data();
  stream->level_buf_size = static_cast<std::uint32_t>(level_buffer.size());
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): ISA-L only reads the input.
  stream->next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(input.data()));
  stream->avail_in = static_cast<std::uint32_t>(input.size());
  stream->next_out = reinterpret_cast<std::uint8_t*>(output.data());
  stream->avail_out = static_cast<std::uint32_t>(output.size());
  const int result = isal_deflate_stateless(stream.get());
  TALLYTREE_ASSERT(result == COMP_OK);
  return output.substr(0, stream->total_out);
}

}  // namespace tallytree::http
