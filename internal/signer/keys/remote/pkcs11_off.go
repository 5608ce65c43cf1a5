//go:build !cgo

package remote

import (
	"errors"
	"net/url"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const pkcs11Calls = 0

func openPKCS11(*url.URL, config.Paths) (device, string, error) {
	return nil, "", errors.New("this program was built without a C compiler, so it cannot load a PKCS#11 module: build it with one, and CGO_ENABLED=1")
}
