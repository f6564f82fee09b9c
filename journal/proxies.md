# Proxies

## The problem

The threat model advised Tor, but no proxy variable was read. With `HTTPS_PROXY`, `HTTP_PROXY` and `ALL_PROXY` all set, a test proxy had
0 requests, and the client connected directly. A member who believed that their address was hidden gave it to every relay.

## Options

| Option | Result |
| --- | --- |
| reqwest | Not tried. It would be a second HTTP client, and the lab could no longer choose the source address of a socket |
| hyper-util's `Matcher::from_env` | Rejected on reading it. It skips a mistyped value, lets an empty `ALL_PROXY` hide `all_proxy`, and turns every proxy off if `REQUEST_METHOD` is set. Each is a direct connection |
| Its strict builder, `Tunnel` and `SocksV5`, with the variables chosen by us | Chosen. One function opens every connection, so none can go round |

## Where we differ from curl

- `socks5://` has the proxy look names up, as `socks5h://` does. The missing letter is the usual way to leak names under Tor.
- A `ws://` relay on another machine uses the proxy for `wss://` if it has none of its own. The owner chooses the relays, and could otherwise unmask members.
- `HTTP_PROXY` is read in capitals too, except under CGI.
- A cached document's `Date` is not used. Adding `Age` to it was the first idea, but nginx and Cloudflare write their own `Date`, which would count it twice.

As with curl, loopback is not exempt, a redirect is reported and not followed, a login in the address becomes `Authorization`, IPv4 is
tried beside IPv6, and an `.onion` name is never looked up. No real Tor was run: the tests use their own SOCKS5 and CONNECT proxies.
