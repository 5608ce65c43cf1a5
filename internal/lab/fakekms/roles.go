package fakekms

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// WithEachRole runs a test for each way in which a host gets a role. Whatever would give one is a local server, which must not be asked.
func WithEachRole(t *testing.T, test func(*testing.T)) {
	const role = "arn:aws:iam::111111111111:role/test"
	for name, way := range map[string]struct {
		variables map[string]string
		profile   string
	}{
		"an instance's, whose service is off": {},
		"a container's":                       {variables: map[string]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI": "SERVER"}},
		"a web identity":                      {variables: map[string]string{"AWS_WEB_IDENTITY_TOKEN_FILE": "DIR/token", "AWS_ROLE_ARN": role}},
		"a profile's web identity":            {profile: "web_identity_token_file = DIR/token\nrole_arn = " + role},
		"a profile that assumes one": {
			profile: "role_arn = " + role + "\nsource_profile = keys\n[profile keys]\naws_access_key_id = test\naws_secret_access_key = test",
		},
		"a process's": {profile: "credential_process = cat DIR/token"},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				t.Errorf("a role was asked for: %s %s", r.Method, r.URL)
				w.WriteHeader(http.StatusForbidden)
			}))
			defer server.Close()
			dir := t.TempDir()
			fill := strings.NewReplacer("SERVER", server.URL, "DIR", dir).Replace
			UseProfile(t, fill(way.profile))
			must.Do(t, os.WriteFile(filepath.Join(dir, "token"), []byte(`{"Version":1,"AccessKeyId":"role","SecretAccessKey":"role","SessionToken":"role"}`), 0o600))
			t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL)
			t.Setenv("AWS_ENDPOINT_URL_STS", server.URL)
			for name, value := range way.variables {
				t.Setenv(name, fill(value))
			}
			test(t)
		})
	}
}

// UseProfile leaves a test no AWS settings but these, as its default profile.
func UseProfile(t *testing.T, lines string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	file := filepath.Join(t.TempDir(), "config")
	must.Do(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\n%s\n", lines), 0o600))
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}
