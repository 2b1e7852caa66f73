package tallytree

import (
	"testing"
	"time"
)

// The gateway's unit test accepts the same token.
const expectedCustomerToken = "eyJhbGciOiJIUzI1NiIsImtpZCI6InNob3AiLCJ0eXAiOiJKV1QifQ." +
	"eyJhdWQiOiJ3b3JsZCIsImV4cCI6MjAwMCwibmJmIjoxMDAwLCJzdWIiOiJhbm4ifQ." +
	"jv4SeysOciztdD4xK8rBUX2XHD1OgiVcX56iY6HhxSk"

func TestSignCustomerToken(t *testing.T) {
	key := SigningKey{Name: "shop", Text: "0123456789abcdef0123456789abcdef\r\n"}
	expiresAt := time.UnixMilli(2_000_900)
	validToken := CustomerToken{Customer: "ann", Tour: "world", ExpiresAt: expiresAt, NotBefore: time.Unix(1000, 0)}
	if text, err := SignCustomerToken(key, validToken); text != expectedCustomerToken {
		t.Errorf("got %q and %v; expected %q", text, err, expectedCustomerToken)
	}
	if _, err := SignCustomerToken(SigningKey{Name: "shop", Text: "short"}, validToken); err == nil {
		t.Error("a short key got no error")
	}
	for _, token := range []CustomerToken{
		{Customer: "a}b", Tour: "world", ExpiresAt: expiresAt},
		{Customer: "ann", ExpiresAt: expiresAt},
		{Customer: "ann", Tour: "world"},
		{Customer: "ann", Tour: "world", ExpiresAt: expiresAt, NotBefore: expiresAt},
	} {
		if _, err := SignCustomerToken(key, token); err == nil {
			t.Errorf("%+v got no error", token)
		}
	}
}
