package tallytree

import (
	"fmt"
	"time"
)

// One invalid argument would make the gateway refuse the whole batch.
const (
	maxSaleLength = 64
	maxKeyLength  = 255
	maxQuantity   = 1000
	minYear       = 1970
	maxYear       = 9999
)

func newArgumentError(format string, values ...any) error {
	return &APIError{Code: "invalid_request", Detail: fmt.Sprintf(format, values...)}
}

func isValidName(name string, maxLength int, isAllowed *characterSet) bool {
	if name == "" || name == "." || name == ".." || len(name) > maxLength {
		return false
	}
	for index := 0; index < len(name); index++ {
		if !isAllowed[name[index]] {
			return false
		}
	}
	return true
}

type characterSet [256]bool

func newCharacterSet(contains func(c byte) bool) *characterSet {
	set := new(characterSet)
	for index := range set {
		set[index] = contains(byte(index))
	}
	return set
}

var (
	isSaleCharacter = newCharacterSet(func(c byte) bool {
		return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
			c == '.' || c == '_' || c == ':' || c == '-'
	})
	isPrintable = newCharacterSet(func(c byte) bool { return ' ' <= c && c <= '~' })
)

// validateName checks the name of a "sale" or a "tour".
func validateName(kind, name string) error {
	if !isValidName(name, maxSaleLength, isSaleCharacter) {
		return newArgumentError(`%s is %q; expected 1 to %d characters of A-Za-z0-9._:-, not "." or ".."`,
			kind, name, maxSaleLength)
	}
	return nil
}

func validateSale(sale string) error { return validateName("sale", sale) }

func validateQuantity(parameter string, quantity, limit int) error {
	if quantity < 1 || quantity > limit {
		return newArgumentError("%s is %d; expected 1 to %d", parameter, quantity, limit)
	}
	return nil
}

func validateClaimOptions(options ClaimOptions) error {
	if options.Waitlist < DefaultWaitlist || options.Waitlist > SkipWaitlist {
		return newArgumentError("Waitlist is %d; expected a constant of WaitlistOption", options.Waitlist)
	} else if err := validateQuantity("Quantity", options.Quantity, maxQuantity); err != nil {
		return err
	}
	return validateQuantity("MinQuantity", options.MinQuantity, options.Quantity)
}

func validateExpiry(expiresAt time.Time) error {
	if year := expiresAt.UTC().Year(); year < minYear || year > maxYear {
		return newArgumentError("expiresAt is %v; expected that of a hold or offer", expiresAt)
	}
	return nil
}

func validateKey(key string) error {
	if !isValidName(key, maxKeyLength, isPrintable) {
		return newArgumentError(`key is %q; expected 1 to %d printable ASCII characters, not "." or ".."`,
			key, maxKeyLength)
	}
	return nil
}
