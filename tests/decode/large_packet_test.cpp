#include <gtest/gtest.h>

#include "eagerpipe/features.h"
#include "tests/decode/capture_script.h"

namespace eagerpipe::testing {
namespace {

TEST(LargePacket, SizeFeaturesDoNotSaturate) {
  // The ports make the sender the server. For an HTTP request, `decode` then swaps the roles.
  for (std::string payload : {"x", "PUT / HTTP/1.1\r\nContent-Length: 200000\r\n\r\n"}) {
    const bool is_from_client = payload.size() > 1;
    payload.resize(100'000, 'x');
    const std::string frame = make_frame(make_ipv4(kTcp, make_tcp(9000, 40000, kAck, 1, 1, payload)));
    const Events flows = select_events(analyze_capture_once(PcapBuilder().add(frame).bytes), "flow");
    const auto get_value = [&](Feature feature) {
      return flows.at(0)["features"]["values"][static_cast<size_t>(feature)];
    };
    EXPECT_EQ(get_value(Feature::kPayloadSize0), is_from_client ? 100'000 : -100'000);
    EXPECT_EQ(get_value(is_from_client ? Feature::kSizeMinToserver : Feature::kSizeMinToclient), frame.size());
    EXPECT_EQ(get_value(is_from_client ? Feature::kSizeMaxToserver : Feature::kSizeMaxToclient), frame.size());
  }
}

}  // namespace
}  // namespace eagerpipe::testing
