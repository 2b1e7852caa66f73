package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"tallytree"
)

// newUnbatchedClaim claims as a service without the library would.
func newUnbatchedClaim(config tallytree.Config) claimFunction {
	client := &http.Client{Timeout: 3 * time.Second,
		Transport: &http.Transport{TLSClientConfig: config.TLS, MaxIdleConnsPerHost: 1 << 20}}
	var requestCount atomic.Uint32
	return func(sale, key string) (tallytree.Result, error) {
		url := config.Gateways[requestCount.Add(1)%uint32(len(config.Gateways))] + "/v1/sales/" + sale + "/claims"
		result := tallytree.Result{Status: tallytree.Granted}
		request, err := http.NewRequest(http.MethodPost, url, nil)
		if err != nil {
			return result, err
		}
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(config.Token))
		request.Header.Set("Idempotency-Key", key)
		reply, err := client.Do(request)
		if err != nil {
			return result, err
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		switch {
		case err != nil:
			return result, err
		case reply.StatusCode == http.StatusGone:
			return tallytree.Result{Status: tallytree.SoldOut}, nil
		case reply.StatusCode == http.StatusAccepted:
			result.Status = tallytree.Waitlisted
		case reply.StatusCode != http.StatusOK:
			return result, fmt.Errorf("HTTP %s: %s", reply.Status, body)
		}
		err = json.Unmarshal(body, &result)
		return result, err
	}
}
