package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
)

func TestTokensFollowAClockThatIsSetBack(t *testing.T) {
	token()
	synctest.Test(t, func(t *testing.T) { // in which it is the year 2000
		id := uuid.MustParse(token())
		if at := time.Unix(id.Time().UnixTime()); !at.Equal(time.Now()) || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
			t.Errorf("%v is of %v", id, at)
		}
	})
}
