//! `apiary doctor`, with settings that are right and wrong.

use anyhow::{Result, ensure};
use apiary_lab::Rig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{apiary, node, output, start};

/// What the doctor says of the rig's settings with these `changes`, which must be a problem.
async fn complaint(rig: &Rig, changes: &str) -> Result<String> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, format!("# As the service has them.\n{changes}\n"))?;
    let done = apiary(rig, &["doctor", "--settings"]).arg(file.path()).output().await?;
    let printed = String::from_utf8(done.stdout)?;
    ensure!(
        !done.status.success() && printed.matches("PROBLEM").count() == 1,
        "{changes}: {printed}"
    );
    Ok(printed)
}

/// Passes requests on to `store`, and gives each reply a version id, as a versioned bucket does.
async fn add_versions(listener: TcpListener, store: String) -> Result<()> {
    loop {
        let (mut requests, mut client) = listener.accept().await?.0.into_split();
        let (mut replies, mut store) = TcpStream::connect(&store).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut store).await });
        tokio::spawn(async move {
            let mut part = Vec::with_capacity(1 << 16);
            while replies.read_buf(&mut part).await? > 0 {
                const OK: &[u8] = b"HTTP/1.1 200 OK\r\n";
                let versioned = part
                    .strip_prefix(OK)
                    .map(|rest| [OK, b"x-amz-version-id: 3HL4k\r\n", rest].concat());
                client.write_all(versioned.as_ref().unwrap_or(&part)).await?;
                part.clear();
            }
            anyhow::Ok(())
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_doctor_passes_good_settings_and_says_what_to_do_about_bad_ones() -> Result<()> {
    let rig = &start(1, node()).await?;
    let healthy = output(&mut apiary(
        rig,
        &["doctor", "--cache-dir", "card/cache", "--cache-size", "999TiB"],
    ))
    .await?;
    for finding in
        ["one winner", "agrees with the store's", "it is off", "Set APIARY_CACHE_SIZE to at most"]
    {
        ensure!(healthy.contains(finding), "{healthy}");
    }
    ensure!(!rig.dir().join("card").exists());

    let versioned = TcpListener::bind("127.0.0.1:0").await?;
    let through_versions = format!("AWS_ENDPOINT_URL=http://{}", versioned.local_addr()?);
    tokio::spawn(add_versions(versioned, rig.store_endpoint().replace("http://", "")));
    let cases = [
        ("AWS_REGION=eu-south-2", "Set AWS_REGION=us-east-1"),
        (&through_versions, "Suspend the bucket's versioning"),
        ("AWS_SECRET_ACCESS_KEY=\"hunter2\"", "Correct the key"),
        ("APIARY_BUCKET=s3://misspelt/apiary", "make the bucket in the store"),
        ("APIARY_BUCKET=s3://BUCKET/PREFIX", "Set APIARY_BUCKET"),
        ("APIARY_BUCKET=unmounted\nAPIARY_BUCKET_ID=any", "mount its disk"),
        ("APIARY_BUCKET_ID=0123456789abcdef", "waits for 0123456789abcdef"),
        ("APIARY_MEMORY=lots", "invalid value 'lots'"),
        ("APIARY_MEMORY=999TiB", "Set APIARY_MEMORY to at most"),
        (concat!("APIARY_CACHE_DIR=", env!("CARGO_MANIFEST_PATH")), "cannot write to"),
    ];
    let check = async |(changes, advice): (&str, &str)| {
        let printed = complaint(rig, changes).await?;
        ensure!(printed.contains(advice) && !printed.contains("hunter2"), "{changes}: {printed}");
        Ok(())
    };
    futures::future::try_join_all(cases.map(check)).await?;
    ensure!(!rig.dir().join("unmounted").exists());
    Ok(())
}
