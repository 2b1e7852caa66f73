package tallytree

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"regexp"
	"strings"
	"time"
)

const minSigningKeyLength = 32

// Printable ASCII characters other than braces.
var customerPattern = regexp.MustCompile(`^[ -z|~]{1,64}$`)

// SigningKey is the file that `tallytree secrets add-signing-key NAME` has written.
type SigningKey struct {
	Name string
	// Text is the file's contents. Surrounding white space is ignored.
	Text string
}

// CustomerToken describes a token with which one customer's browser can claim, look up and release
// the keys "{Customer}..." in one tour.
type CustomerToken struct {
	Customer string
	Tour     string
	// ExpiresAt is required. Both times are rounded down to seconds.
	ExpiresAt time.Time
	// NotBefore is optional. Gateways refuse the token before that time.
	NotBefore time.Time
}

// SignCustomerToken returns a JSON Web Token, and sends no request. An invalid argument gets an
// *APIError with the code "invalid_request".
func SignCustomerToken(key SigningKey, token CustomerToken) (string, error) {
	secret := strings.TrimSpace(strings.TrimPrefix(key.Text, "\uFEFF"))
	if key.Name == "" || len(secret) < minSigningKeyLength {
		return "", newArgumentError("the signing key needs a Name, and a Text of at least %d characters",
			minSigningKeyLength)
	} else if !customerPattern.MatchString(token.Customer) {
		return "", newArgumentError("Customer is %q; expected 1 to 64 printable ASCII characters without a brace",
			token.Customer)
	} else if err := validateName("tour", token.Tour); err != nil {
		return "", err
	} else if token.ExpiresAt.Unix() <= token.NotBefore.Unix() {
		return "", newArgumentError("ExpiresAt is %v; expected a time after NotBefore", token.ExpiresAt)
	}
	claims := map[string]any{"sub": token.Customer, "aud": token.Tour, "exp": token.ExpiresAt.Unix()}
	if !token.NotBefore.IsZero() {
		claims["nbf"] = token.NotBefore.Unix()
	}
	text := encodeTokenPart(map[string]any{"alg": "HS256", "kid": key.Name, "typ": "JWT"}) + "." +
		encodeTokenPart(claims)
	signature := hmac.New(sha256.New, []byte(secret))
	signature.Write([]byte(text))
	return text + "." + base64.RawURLEncoding.EncodeToString(signature.Sum(nil)), nil
}

func encodeTokenPart(fields map[string]any) string {
	// Strings and integers always have an encoding.
	text, _ := json.Marshal(fields)
	return base64.RawURLEncoding.EncodeToString(text)
}
