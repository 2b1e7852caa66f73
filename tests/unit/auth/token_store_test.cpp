#include "server/auth/token_store.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"

namespace tallytree {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

const std::string kFirstToken = "first-token-0123456789";
const std::string kSecondToken = "second-token-012345678";

class TokenStoreTest : public testing::Test {
 protected:
  TokenStore load_store() const { return TokenStore(directory.get_path()); }

  TemporaryDirectory directory;
};

TEST_F(TokenStoreTest, TakesNameAndRoleFromFileName) {
  directory.write_file("client.token", kFirstToken);
  directory.write_file("ops.alice.admin.token", kSecondToken);
  directory.write_file("ca.crt", "not a token");
  const TokenStore store = load_store();
  EXPECT_EQ(store.authenticate_token(kFirstToken)->get_name(), "client");
  EXPECT_FALSE(store.authenticate_token(kFirstToken)->has_access(Access::kAdmin));
  EXPECT_EQ(store.authenticate_token(kSecondToken)->get_name(), "ops.alice");
  EXPECT_TRUE(store.authenticate_token(kSecondToken)->has_access(Access::kAdmin));
}

TEST_F(TokenStoreTest, IgnoresByteOrderMarkAndLineEnding) {
  directory.write_file("client.token", "\xEF\xBB\xBF" + kFirstToken + "\r\n\r\n");
  EXPECT_NE(load_store().authenticate_token(kFirstToken), nullptr);
}

TEST_F(TokenStoreTest, RefusesEveryOtherToken) {
  directory.write_file("client.token", kFirstToken);
  const TokenStore store = load_store();
  EXPECT_EQ(store.authenticate_token(""), nullptr);
  EXPECT_EQ(store.authenticate_token(kFirstToken + "0"), nullptr);
  for (std::size_t index = 0; index < kFirstToken.size(); ++index) {
    std::string token = kFirstToken;
    token[index] = '#';
    EXPECT_EQ(store.authenticate_token(token), nullptr);
    EXPECT_EQ(store.authenticate_token(kFirstToken.substr(0, index)), nullptr);
  }
}

TEST_F(TokenStoreTest, NamesInvalidFileWithoutItsContents) {
  for (const std::string& contents :
       {std::string(), std::string("secret"), kFirstToken + "\nsecret",
        "secret" + std::string(2000, 'x')}) {
    directory.write_file("client.token", contents);
    EXPECT_THAT([&] { load_store(); }, ThrowsMessage<TokenError>(AllOf(HasSubstr("client.token"),
                                                                       Not(HasSubstr("secret")))));
  }
}

TEST_F(TokenStoreTest, RefusesEmptyDirectoryUnknownRoleAndDuplicate) {
  EXPECT_THAT([&] { load_store(); }, ThrowsMessage<TokenError>(HasSubstr("no *.token file")));
  directory.write_file("admin.token", kFirstToken);
  directory.write_file("client.token", kFirstToken);
  EXPECT_THAT([&] { load_store(); }, ThrowsMessage<TokenError>(HasSubstr("same token")));
  directory.write_file("bob.token", kSecondToken);
  EXPECT_THAT([&] { load_store(); }, ThrowsMessage<TokenError>(HasSubstr("bob.token")));
}

TEST_F(TokenStoreTest, ReloadRevokesOnlyChangedTokens) {
  directory.write_file("client.token", kFirstToken);
  directory.write_file("bob.admin.token", kSecondToken);
  TokenStore store = load_store();
  const auto client = store.authenticate_token(kFirstToken);
  const auto admin = store.authenticate_token(kSecondToken);
  std::filesystem::rename(directory.get_path() / "bob.admin.token",
                          directory.get_path() / "bob.monitor.token");
  store.reload_tokens();
  EXPECT_FALSE(client->is_revoked());
  EXPECT_EQ(store.authenticate_token(kFirstToken), client);
  EXPECT_TRUE(admin->is_revoked());
  EXPECT_FALSE(store.authenticate_token(kSecondToken)->has_access(Access::kAdmin));
}

TEST_F(TokenStoreTest, InvalidFileDoesNotPreventRevocation) {
  directory.write_file("client.token", kFirstToken);
  directory.write_file("admin.token", kSecondToken);
  TokenStore store = load_store();
  std::filesystem::remove(directory.get_path() / "admin.token");
  directory.write_file("monitor.token", "");
  EXPECT_THROW(store.reload_tokens(), TokenError);
  EXPECT_EQ(store.authenticate_token(kSecondToken), nullptr);
  EXPECT_NE(store.authenticate_token(kFirstToken), nullptr);
}

TEST_F(TokenStoreTest, MissingDirectoryKeepsTokens) {
  directory.write_file("client.token", kFirstToken);
  TokenStore store = load_store();
  std::filesystem::remove_all(directory.get_path());
  EXPECT_THROW(store.reload_tokens(), TokenError);
  EXPECT_NE(store.authenticate_token(kFirstToken), nullptr);
}

TEST_F(TokenStoreTest, HashFileAdmitsTheTokenButNotTheHash) {
  const std::string hash = hash_token(kFirstToken);
  directory.write_file("bob.admin.token-hash", hash + "\r\n");
  const TokenStore store = load_store();
  EXPECT_EQ(store.authenticate_token(hash), nullptr);
  const auto credential = store.authenticate_token(kFirstToken);
  ASSERT_NE(credential, nullptr);
  EXPECT_EQ(credential->get_name(), "bob");
  EXPECT_TRUE(credential->matches_token(kFirstToken));
  EXPECT_FALSE(credential->matches_token(hash));
}

TEST_F(TokenStoreTest, RotatedHashRevokesACopyOfTheOldToken) {
  directory.write_file("monitor.token", kFirstToken);
  directory.write_file("monitor.token-hash", hash_token(kFirstToken));
  TokenStore store = load_store();
  const auto credential = store.authenticate_token(kFirstToken);
  directory.write_file("monitor.token-hash", hash_token(kSecondToken));
  store.reload_tokens();
  EXPECT_TRUE(credential->is_revoked());
  EXPECT_EQ(store.authenticate_token(kFirstToken), nullptr);
  EXPECT_NE(store.authenticate_token(kSecondToken), nullptr);
}

TEST_F(TokenStoreTest, RefusesAnInvalidHashAndTheHashOfAnEmptyToken) {
  directory.write_file("admin.token-hash", hash_token(""));
  EXPECT_EQ(load_store().authenticate_token(""), nullptr);
  directory.write_file("admin.token-hash", kFirstToken);
  EXPECT_THAT([&] { load_store(); },
              ThrowsMessage<TokenError>(
                  AllOf(HasSubstr("admin.token-hash: expected 64"), Not(HasSubstr(kFirstToken)))));
}

TEST_F(TokenStoreTest, ReadsOneTokenAndOmitsTheContentsFromAnError) {
  const auto path = directory.get_path() / "file";
  directory.write_file("file", " " + kFirstToken + "\r\n");
  EXPECT_EQ(read_token(path), kFirstToken);
  directory.write_file("file", kFirstToken + "\nsecond");
  EXPECT_THAT([&] { return read_token(path); },
              ThrowsMessage<TokenError>(Not(HasSubstr(kFirstToken))));
}

TEST(CredentialTest, ClientAndMonitorRolesAreDisjoint) {
  const Credential client("a", TokenRole::kClient, hash_token(kFirstToken));
  const Credential monitor("b", TokenRole::kMonitor, hash_token(kSecondToken));
  EXPECT_TRUE(client.has_access(Access::kClient) && client.has_access(Access::kAnyToken));
  EXPECT_FALSE(client.has_access(Access::kMonitor));
  EXPECT_TRUE(monitor.has_access(Access::kMonitor) && monitor.has_access(Access::kAnyToken));
  EXPECT_FALSE(monitor.has_access(Access::kClient) || monitor.has_access(Access::kAdmin));
}

}  // namespace
}  // namespace tallytree
