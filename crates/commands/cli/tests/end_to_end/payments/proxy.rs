//! A profile whose calls to the validators pass through a filter.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;

use crate::harness::{Devnet, Workspace};

/// May change a chunk of a request or a response. False closes the connection instead.
type Filter = Arc<dyn Fn(&mut [u8]) -> bool + Send + Sync>;

/// Writes `proxy.toml` for member 0, which reaches the first `proxy_count` validators through `filter`.
pub fn write_proxy_profile(
    workspace: &Workspace,
    devnet: &Devnet,
    proxy_count: usize,
    filter: impl Fn(&mut [u8]) -> bool + Send + Sync + 'static,
) {
    let filter: Filter = Arc::new(filter);
    let urls = [0, 1, 2, 3].map(|index| {
        let url = devnet.get_field(index, "api_url");
        if index < proxy_count { start_proxy(url, filter.clone()) } else { url.to_owned() }
    });
    let profile = format!(
        "genesis_root = {:?}\ngenesis_file = 'net/genesis.json'\npreferred_validator = 0\n\
         transfer_key_file = 'net/validator-0/transfer.key'\nvalidator_urls = {urls:?}\n",
        devnet.get_genesis_root()
    );
    workspace.write_file("proxy.toml", profile);
}

fn start_proxy(target_url: &str, filter: Filter) -> String {
    let target = target_url.split_once("://").unwrap().1.to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}#proxy", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for client in listener.incoming().flatten().map(Arc::new) {
            let Ok(server) = TcpStream::connect(&target).map(Arc::new) else { continue };
            for (source, sink) in [(client.clone(), server.clone()), (server, client)] {
                let filter = filter.clone();
                std::thread::spawn(move || copy_stream(&source, &sink, &filter));
            }
        }
    });
    url
}

fn copy_stream(mut source: &TcpStream, mut sink: &TcpStream, filter: &Filter) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        if !filter(&mut buffer[..length]) || sink.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    _ = (source.shutdown(Shutdown::Both), sink.shutdown(Shutdown::Both));
}
