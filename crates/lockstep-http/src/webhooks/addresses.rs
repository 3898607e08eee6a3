//! The rule for the addresses to which a node may connect: global ones, and the operator's networks.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, LazyLock};

use ipnet::IpNet;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use url::{Host, Url};

/// The blocks of the IANA special-purpose registries that are not globally reachable, multicast, and
/// IPv6 outside `2000::/3`. `IpAddr::is_global` is not stable.
const NON_GLOBAL_NETWORKS: &str = "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 \
    172.16.0.0/12 192.0.0.0/24 192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 \
    198.51.100.0/24 203.0.113.0/24 224.0.0.0/3 \
    ::/3 4000::/2 8000::/1 2001::/23 2001:db8::/32 2002::/16 3fff::/20";

/// The first segments of `64:ff9b::/96`, whose addresses a gateway translates to IPv4.
const NAT64_PREFIX: [u16; 6] = [0x64, 0xff9b, 0, 0, 0, 0];

/// Parses one element of `--allowed-ip-networks`: a CIDR block, an address, or `any`.
pub fn parse_networks(text: &str) -> Result<Vec<IpNet>, String> {
    match text.trim() {
        "any" => Ok(vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())]),
        text => (text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)))
            .map(|network| vec![network])
            .map_err(|_| "expected a CIDR block such as 10.0.0.0/8, or `any`".to_owned()),
    }
}

#[derive(Clone)]
pub(super) struct AddressRule {
    pub allowed_networks: Arc<[IpNet]>,
}

fn describe_refusal(address: IpAddr) -> String {
    format!("{address} is not a global address, and `--allowed-ip-networks` does not include it")
}

impl AddressRule {
    fn allows_address(&self, address: IpAddr) -> bool {
        static NON_GLOBAL: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
            NON_GLOBAL_NETWORKS.split(' ').map(|it| it.parse().expect("it is a block")).collect()
        });
        let address = match address.to_canonical() {
            IpAddr::V6(address) if address.segments().starts_with(&NAT64_PREFIX) => {
                Ipv4Addr::from(address.to_bits() as u32).into()
            }
            address => address,
        };
        let is_in = |networks: &[IpNet]| networks.iter().any(|it| it.contains(&address));
        is_in(&self.allowed_networks) || !is_in(&NON_GLOBAL)
    }

    /// Keeps the allowed `addresses` of a host, and fails if there are none.
    fn select_addresses(&self, mut addresses: Vec<IpAddr>) -> Result<Vec<IpAddr>, String> {
        let first = *addresses.first().ok_or("the host has no address")?;
        addresses.retain(|address| self.allows_address(*address));
        if addresses.is_empty() { Err(describe_refusal(first)) } else { Ok(addresses) }
    }

    /// Checks the scheme, and a host that needs no resolution. The resolver checks the others.
    pub fn check_url(&self, url: &Url) -> Result<(), String> {
        if !matches!(url.scheme(), "http" | "https") {
            return Err(format!("the scheme is `{}`, expected `http` or `https`", url.scheme()));
        }
        let addresses = match url.host() {
            Some(Host::Ipv4(address)) => vec![address.into()],
            Some(Host::Ipv6(address)) => vec![address.into()],
            Some(Host::Domain("localhost")) => {
                vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()]
            }
            _ => return Ok(()),
        };
        self.select_addresses(addresses).map(drop)
    }
}

/// The client connects only to the addresses that were checked, so a second answer changes nothing.
impl Resolve for AddressRule {
    fn resolve(&self, name: Name) -> Resolving {
        let rule = self.clone();
        Box::pin(async move {
            let addresses = tokio::net::lookup_host((name.as_str(), 0)).await?;
            let addresses = rule.select_addresses(addresses.map(|it| it.ip()).collect())?;
            Ok(Box::new(addresses.into_iter().map(|address| SocketAddr::new(address, 0))) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rule(networks: &[&str]) -> AddressRule {
        let networks = networks.iter().flat_map(|text| parse_networks(text).unwrap());
        AddressRule { allowed_networks: networks.collect() }
    }

    fn allows_host(rule: &AddressRule, host: &str) -> bool {
        rule.check_url(&format!("http://{host}/").parse().unwrap()).is_ok()
    }

    #[test]
    fn only_global_addresses_and_listed_networks_are_allowed() {
        let [default, private, any] = [&[][..], &["10.1.0.0/16", "::1"], &["any"]].map(create_rule);
        let non_global = "127.0.0.1 localhost 2130706433 0x7f.1 0.0.0.0 10.2.0.1 172.31.255.255 \
            192.168.1.1 169.254.1.1 100.64.0.1 198.19.0.1 224.0.0.1 255.255.255.255 [::] [::1] \
            [::ffff:127.0.0.1] [::10.0.0.1] [64:ff9b::a00:1] [64:ff9b:1::1] [2002:a00:1::] [fd00::1] \
            [fe80::1] [ff02::1] [2001:db8::1]";
        for host in non_global.split(' ') {
            assert!(!allows_host(&default, host) && allows_host(&any, host), "{host}");
        }
        for host in ["11.0.0.1", "172.32.0.1", "[2600::1]", "[::ffff:11.0.0.1]", "[64:ff9b::b00:1]"]
        {
            assert!(allows_host(&default, host), "{host}");
        }
        for (host, expected) in
            [("10.1.2.3", true), ("[::ffff:10.1.2.3]", true), ("10.2.0.1", false), ("[::1]", true)]
        {
            assert_eq!(allows_host(&private, host), expected, "{host}");
        }
        assert!(any.check_url(&"file:///etc/hosts".parse().unwrap()).is_err());
        assert!(parse_networks("10.0.0.0/33").is_err());
    }

    #[tokio::test]
    async fn a_name_resolves_only_to_its_allowed_addresses() {
        let resolve =
            async |networks| create_rule(networks).resolve("localhost".parse().unwrap()).await;
        let error = resolve(&[]).await.err().unwrap().to_string();
        assert!(error.contains("is not a global address"), "{error}");
        let addresses = resolve(&["127.0.0.0/8"]).await.unwrap();
        assert!(addresses.map(|address| address.ip()).all(|it| it == Ipv4Addr::LOCALHOST));
        let [private, global] = ["10.0.0.1", "11.0.0.1"].map(|text| text.parse().unwrap());
        assert_eq!(create_rule(&[]).select_addresses(vec![private, global]), Ok(vec![global]));
    }
}
