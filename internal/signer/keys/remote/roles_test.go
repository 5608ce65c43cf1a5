package remote

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
)

func openAtAnotherEndpoint(t *testing.T) error {
	uri, _ := fakekms.Start(t).NewKey("lane")
	_, err := (&Stores{MaxCheckAge: time.Minute}).Open(t.Context(), uri)
	return err
}

// Bug 506.
func TestAnotherEndpointGetsNoRole(t *testing.T) {
	fakekms.WithEachRole(t, func(t *testing.T) {
		if err := openAtAnotherEndpoint(t); err == nil || !strings.Contains(err.Error(), "no role") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnotherEndpointGetsAProfilesKeys(t *testing.T) {
	fakekms.UseProfile(t, "aws_access_key_id = test\naws_secret_access_key = test")
	if err := openAtAnotherEndpoint(t); err != nil {
		t.Error(err)
	}
}
