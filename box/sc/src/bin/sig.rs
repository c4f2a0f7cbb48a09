use alloy_primitives::*; use kestrel_crypto::*;
#[global_allocator] static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn main(){
 let h=|i:u32,k:u32| keccak256([i.to_le_bytes(),k.to_le_bytes()].concat());
 let s:Vec<_>=(0..17000).map(|i|(Signature::new(h(i,0).into(),U256::from_be_bytes(h(i,1).0)>>2,i%2==0),h(i,2))).collect();
 let c:Vec<_>=s.iter().zip(recover_keys(&s)).filter_map(|(s,k)|Some(Claim{signature:s.0,digest:s.1,key:k?})).take(8192).collect();
 let s:Vec<_>=c.iter().map(|c|(c.signature,c.digest)).collect();
 let med=|mut v:Vec<f64>|{v.sort_by(f64::total_cmp); format!("{:.2}/{:.2}",v[0],v[v.len()/2])};
 for n in [8,16,128]{ print!("rec{n} {}  ",med(s.chunks(n).map(|s|{let t=cpu_time::ThreadTime::now(); assert!(recover_keys(s)[0].is_some()); t.elapsed().as_secs_f64()*1e6/n as f64}).collect()));}
 for n in [32,64,128,512,1024,8192]{ print!("chk{n} {}  ",med(c.chunks(n).cycle().take(15).map(|s|{let t=cpu_time::ThreadTime::now(); assert!(are_all_true(s)); t.elapsed().as_secs_f64()*1e6/n as f64}).collect()));}
 println!();
}
