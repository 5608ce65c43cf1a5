package ledger_test

import ()
