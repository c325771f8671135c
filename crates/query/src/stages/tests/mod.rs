mod agreement;
mod ballista;
#[allow(unreachable_pub, dead_code)]
mod random;
mod rig;
