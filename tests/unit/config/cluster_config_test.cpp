#include "server/config/cluster_config.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "server/config/cluster_writer.h"
#include "server/config/toml_reader.h"
#include "support/temporary_directory.h"

namespace tallytree {
namespace {

using boost::algorithm::replace_all_copy;
using boost::algorithm::replace_first_copy;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kConfigText = R"(cluster_id = "test"
node = [
{id = "root-0", role = "root", host = "a", http_port = 1, peer_port = 2},
{id = "root-1", role = "root", host = "b", http_port = 1, peer_port = 2},
{id = "root-2", role = "root", host = "c", http_port = 1, peer_port = 2, zone = "z\"1"},
{id = "shard-0-0", role = "shard", shard = 0, host = "a", http_port = 3, peer_port = 4},
{id = "shard-0-1", role = "shard", shard = 0, host = "b", http_port = 3, peer_port = 4},
{id = "shard-0-2", role = "shard", shard = 0, host = "c", http_port = 3, peer_port = 4},
{id = "gateway-0", role = "gateway", host = "::1", http_port = 7, resp_port = 8, parents = ["combiner-0"]},
{id = "combiner-0", role = "combiner", host = "a", http_port = 5, peer_port = 6, parents = ["combiner-1"]},
{id = "combiner-1", role = "combiner", host = "b", http_port = 5, peer_port = 6, listen = "0.0.0.0"},
]
)";

class ClusterConfigTest : public testing::Test {
 protected:
  [[nodiscard]] ClusterConfig load_text(const std::string& text) const {
    std::ofstream(path) << text;
    return load_cluster_config(path);
  }

  [[nodiscard]] std::string normalize_text(const std::string& text) const {
    return format_cluster_config(load_text(text), path.parent_path());
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
};

TEST_F(ClusterConfigTest, AppliesDefaultsAndSortsNodes) {
  const ClusterConfig cluster = load_text(kConfigText);
  EXPECT_EQ(cluster.secrets_directory, path.parent_path() / "secrets");
  EXPECT_EQ(cluster.nodes.front().listen, "a");
  const TreeConfig tree = create_tree_config(cluster, cluster.nodes.back().id);
  EXPECT_EQ(tree.id, NodeId{Role::kGateway});
  EXPECT_THAT(tree.parents, ElementsAre(NodeId{Role::kCombiner}));
  EXPECT_EQ(tree.shard_count, 1);
  EXPECT_EQ(tree.routing, Routing::kTree);
}

TEST_F(ClusterConfigTest, WrittenFileRoundTrips) {
  const std::string text = normalize_text(std::string("routing = 'pyramid'\n") + kConfigText);
  EXPECT_EQ(normalize_text(text), text);
  const ClusterConfig cluster = load_text(text);
  EXPECT_EQ(cluster.routing, Routing::kPyramid);
  EXPECT_EQ(get_node_config(cluster, {Role::kRoot, 0, 2}).zone, "z\"1");
  EXPECT_EQ(get_node_config(cluster, {Role::kCombiner, 0, 1}).listen, "0.0.0.0");
}

TEST_F(ClusterConfigTest, IgnoresByteOrderMarkCrlfAndComments) {
  const std::string text = normalize_text(kConfigText);
  EXPECT_EQ(normalize_text("\xEF\xBB\xBF" + replace_all_copy(text, "\n", " # é\r\n\r\n")), text);
}

TEST_F(ClusterConfigTest, UsesClientTlsUnlessListeningOnLoopback) {
  for (const char* listen : {"127.0.0.1", "127.9.8.7", "::1", "localhost"}) {
    EXPECT_FALSE(uses_client_tls({}, {.listen = listen})) << listen;
  }
  for (const char* listen : {"0.0.0.0", "::", "10.0.0.1", "127.example.com"}) {
    EXPECT_TRUE(uses_client_tls({}, {.host = "127.0.0.1", .listen = listen})) << listen;
    EXPECT_FALSE(uses_client_tls({.plaintext_clients = true}, {.listen = listen})) << listen;
  }
}

TEST_F(ClusterConfigTest, ErrorNamesFileLineAndCause) {
  struct Case {
    const char* original;
    const char* replacement;
    const char* expected_error;
  };
  const std::vector<Case> cases = {
      {"\"test\"", "\"test", ":1: Error while parsing"},
      {"\"test\"", "\"\"", ":1: 'cluster_id' must have 1 to 64 bytes"},
      {"cluster_id", "clusterid", ":1: unknown key 'clusterid'"},
      {"node =", "pacing = 'intervals'\nnode =", ":2: unknown key 'pacing'"},
      {"node =", "routing = 'ring'\nnode =", ":2: 'routing' must be 'tree' or 'pyramid'"},
      {"node =", "plaintext_clients = 1\nnode =", ":2: 'plaintext_clients' must be true or false"},
      {"node =", "client_key_file = 'a'\nnode =", ":2: 'client_certificate_file' and"},
      {"node =", "allowed_origins = ['*']\nnode =", ":2: 'allowed_origins' must list origins"},
      {"node =", "allowed_origins = ['https://a.test/']\nnode =", ":2: 'allowed_origins' must"},
      {"node =", "allowed_origins = ['https://a.test:443']\nnode =", ":2: 'allowed_origins' must"},
      {"root-1", "root-5", ":4: invalid node id 'root-5'"},
      {"root-1", "root-0", ":4: duplicate node id 'root-0'"},
      {"role = \"shard\"", "role = \"root\"", ":6: 'role' of shard-0-0 must be 'shard'"},
      {"shard = 0", "shard = 1", ":6: 'shard' of shard-0-0 must be 0"},
      {R"(0-2", role = "shard", shard = 0)", R"(1-2", role = "shard", shard = 1)",
       ":6: missing [[node]] with id 'shard-0-2'"},
      {"\"a\"", "\"a:80\"", ":3: 'host' must be an IP address or a DNS name"},
      {"\"a\"", "\"\"", ":3: 'host' must be an IP address or a DNS name"},
      {"http_port = 1, ", "", ":3: missing key 'http_port'"},
      {"http_port = 1", "http_port = '1'", ":3: 'http_port' must be an integer, without quotes"},
      {"http_port = 1", "http_port = 65536", ":3: 'http_port' must be from 1 to 65535, got 65536"},
      {"http_port = 3", "http_port = 2", ":6: port 2 on a is already used by root-0"},
      {"resp_port", "peer_port", ":9: 'peer_port' does not apply to the role 'gateway'"},
      {"[\"combiner-0\"]", "[]", ":9: 'parents' of gateway-0 must list a combiner"},
      {"[\"combiner-0\"]", "'combiner-0'", ":9: 'parents' must be an array of strings"},
      {"[\"combiner-0\"]", "['root-0']", ":9: parent 'root-0' is not a combiner"},
      {"[\"combiner-0\"]", "['combiner-7']", ":9: parent 'combiner-7' is not a combiner"},
      {"[\"combiner-0\"]", "['combiner-0', 'combiner-0']", ":9: duplicate parent 'combiner-0'"},
      {"listen", "parents = ['combiner-0'], listen", ":10: 'parents' form a cycle"},
  };
  for (const Case& entry : cases) {
    const std::string text =
        replace_first_copy(std::string(kConfigText), entry.original, entry.replacement);
    EXPECT_THAT([&] { return load_text(text); },
                ThrowsMessage<ConfigError>(HasSubstr(path.string() + entry.expected_error)));
  }
}

TEST_F(ClusterConfigTest, RefusesOversizedAndDeeplyNestedInput) {
  EXPECT_THAT([&] { return load_text(std::string(17U << 20U, '\n')); },
              ThrowsMessage<ConfigError>(HasSubstr("larger than")));
  EXPECT_THROW(static_cast<void>(load_text("a = " + std::string(100'000, '['))), ConfigError);
  const std::string dotted_key = replace_all_copy(std::string(200'000, '.'), ".", "a.");
  EXPECT_THAT([&] { return load_text(dotted_key + "a = 1"); },
              ThrowsMessage<ConfigError>(HasSubstr(":1: more than 256 dots")));
}

TEST(TomlReaderTest, ReadsNumbersAndNestedTables) {
  const TomlReader reader =
      TomlReader::parse_text("rate = 3\nbad = nan\n[table]\ncount = 9", "text");
  EXPECT_EQ(reader.get_number("rate", 0, 5), 3);
  EXPECT_EQ(reader.get_number("absent", 0, 5, 7), 7);
  EXPECT_THROW(static_cast<void>(reader.get_number("bad", 0, 5)), ConfigError);
  EXPECT_THROW(static_cast<void>(reader.get_tables("table")), ConfigError);
  EXPECT_EQ(reader.get_table("table")->get_integer("count", 1, 9), 9);
  EXPECT_THAT([&] { return reader.get_table("table")->get_integer("count", 1, 8); },
              ThrowsMessage<ConfigError>(HasSubstr("text:4: 'count' must be from 1 to 8")));
}

}  // namespace
}  // namespace tallytree
