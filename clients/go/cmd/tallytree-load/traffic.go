package main

import (
	"math"
	"sort"
	"strconv"

	"tallytree"
)

const (
	// In a tour, the first two of this many consecutive keys have the same customer.
	customerPeriod = 20
	// In a tour, one of this many claims joins the waitlist.
	waitlistPeriod = 20
	saleTableSize  = 1 << 16
)

// traffic derives the arguments of a claim from its index.
type traffic struct {
	keyPrefix string
	isTour    bool
	// maxQuantity is 0 or 1 for single seats.
	maxQuantity int
}

// hashIndex is the finalizer of SplitMix64.
func hashIndex(index int64) uint64 {
	hash := uint64(index) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// getCustomer returns the index of the customer's first key, and whether the customer has two.
func getCustomer(keyIndex int64) (int64, bool) {
	if offset := keyIndex % customerPeriod; offset < 2 {
		return keyIndex - offset, true
	}
	return keyIndex, false
}

func (t *traffic) formatKey(keyIndex int64) string {
	key := make([]byte, 0, 64)
	if !t.isTour {
		return string(strconv.AppendInt(append(key, t.keyPrefix...), keyIndex, 10))
	}
	customer, _ := getCustomer(keyIndex)
	key = strconv.AppendInt(append(append(key, '{'), t.keyPrefix...), customer, 16)
	return string(append(key, '}', byte('0'+keyIndex-customer)))
}

func (t *traffic) getQuantity(keyIndex int64) int {
	if t.maxQuantity <= 1 {
		return 1
	}
	return 1 + int(uint32(hashIndex(keyIndex)>>16)%uint32(t.maxQuantity))
}

func (t *traffic) getOptions(keyIndex int64) tallytree.ClaimOptions {
	options := tallytree.ClaimOptions{Quantity: t.getQuantity(keyIndex)}
	if t.isTour && (hashIndex(keyIndex)>>48)%waitlistPeriod == 0 {
		options.Waitlist = tallytree.JoinWaitlist
	}
	return options
}

// saleTable has the index of each sale with a frequency proportional to 1 / rank^skew.
type saleTable [saleTableSize]uint16

func newSaleTable(saleCount int, skew float64) *saleTable {
	totals, total := make([]float64, saleCount), 0.0
	for index := range totals {
		total += math.Pow(float64(index+1), -skew)
		totals[index] = total
	}
	table := new(saleTable)
	for index := range table {
		table[index] = uint16(sort.SearchFloat64s(totals, (float64(index)+0.5)/saleTableSize*total))
	}
	return table
}

func (t *saleTable) selectSale(keyIndex int64) int { return int(t[hashIndex(keyIndex)%saleTableSize]) }
