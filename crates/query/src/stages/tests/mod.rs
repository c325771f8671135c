mod agreement;
#[allow(unreachable_pub, dead_code)]
mod random;
#[allow(dead_code)]
mod rig;
