package importer

import (
	"maps"
	"testing"

	"github.com/harrowgate/tappet/internal/resp"
)

// B3406
func TestOnlyAReplicaThatCouldTakeOverIsNoted(t *testing.T) {
	v := survey{origins: map[string]origin{}, replicas: map[string]bool{}}
	_, err := v.addMaster(asSource, "master:6379", resp.Value{Kind: resp.Bulk, Text: "# Keyspace\r\n" +
		"slave0:ip=10.0.0.2,port=6379,state=online,offset=9,lag=1,type=replica\r\n" +
		"slave1:ip=10.0.0.3,port=6379,state=online,offset=9,lag=7\r\n" +
		"slave2:ip=10.0.0.4,port=0,state=wait_bgsave,offset=0,lag=0\r\n"})
	if want := map[string]bool{"10.0.0.2:6379": true, "10.0.0.3:6379": false}; err != nil || !maps.Equal(v.replicas, want) {
		t.Errorf("it notes %v, with the error %v", v.replicas, err)
	}
}
