//! Listing the boards of a large swarm.

use apiary_swarm::{Board, Host};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_glance_at_many_boards_reads_the_heartbeats_only_of_those_that_are_down() {
    const BOARDS: usize = 200;
    let swarm = Swarm::start(BOARDS, Profile::rural(), None).await;
    let (env, asked) = (swarm.store.env(), &swarm.members[0]);
    let describe = |(number, member): (usize, Member)| {
        let host =
            move || std::future::ready(Host { name: format!("{number:03}"), ..Host::default() });
        env.spawn(async move { member.keep_describing(host).await })
    };
    let _describing = Vec::from_iter(swarm.members.iter().cloned().enumerate().map(describe));
    sleep(seconds(300)).await;
    swarm.members[7].leave().await;
    sleep(seconds(60)).await;
    let heard = |boards: &[Board]| {
        Vec::from_iter(
            boards.iter().filter(|it| it.last_heard.is_some()).map(|it| it.host.name.clone()),
        )
    };

    let began = env.now();
    let boards = asked.boards_at_a_glance().await.unwrap();
    let took = env.since(began);
    assert_eq!((boards.len(), heard(&boards)), (BOARDS, vec!["007".to_owned()]));
    assert!(took < seconds(3), "it took {took:?}");
    assert_eq!(heard(&asked.boards_as_last_heard().await.unwrap()).len(), BOARDS);
}
