package placement

import (
	"fmt"
	"strings"
)

// CheckZoneSpelling refuses a new zone that differs from another node's only by case. Two
// zones that are really one would let a group put a majority in it, with no warning.
func CheckZoneSpelling(zone string, others []Node) (err error) {
	for _, other := range others {
		if other.Zone == zone {
			return nil
		}
		if strings.EqualFold(other.Zone, zone) {
			err = fmt.Errorf("zone %q differs only by case from zone %q of %s; spell --zone the same way on both", zone, other.Zone, other.Name)
		}
	}
	return err
}
