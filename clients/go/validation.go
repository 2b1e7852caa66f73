package tallytree

import "fmt"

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

func isValidName(name string, maxLength int, isAllowed func(byte) bool) bool {
	if name == "" || name == "." || name == ".." || len(name) > maxLength {
		return false
	}
	for index := 0; index < len(name); index++ {
		if !isAllowed(name[index]) {
			return false
		}
	}
	return true
}

func isSaleCharacter(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
		c == '.' || c == '_' || c == ':' || c == '-'
}

func isPrintable(c byte) bool { return ' ' <= c && c <= '~' }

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

func validateKey(key string) error {
	if !isValidName(key, maxKeyLength, isPrintable) {
		return newArgumentError(`key is %q; expected 1 to %d printable ASCII characters, not "." or ".."`,
			key, maxKeyLength)
	}
	return nil
}
