package wire

// AddressLacksRights means that calls revert from one signer address, and run from others.
const AddressLacksRights WarningKind = "address_lacks_rights"
