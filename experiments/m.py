#!/usr/bin/env python3
# m.py BINARY RATE CONFIRMERS WALLETS PLAY IDLE [v|perf] [bench flags]: CPU and switches by role and thread
import sys,os,subprocess,time,glob,re,collections,shutil,threading,urllib.request
b,rate,conf,wallets,play,idle=sys.argv[1:7]; mode=(sys.argv[7:8] or ['q'])[0]; play,idle=int(play),int(idle)
E=os.environ.get
d=E('D',E('TMPDIR','/tmp'))+'/run%d'%os.getpid()
open(d+'.toml','w').write(f"""seed = {E('SEED',1)}
[system]
proof_s = [{E('PROOF',2)}, {E('PROOF',2)}]
confirmers = {conf}
[population]
wallets = {wallets}
allocations = {E('ALLOC',30000)}
[load]
tx_per_s = {rate}
edits_per_s = {E('EDITS',3000)}
aim_share = {E('AIM',0)}
leg_share = {E("LEGS",0.08)}
erc20_share = {0.2 if E("LEGS") else 0.46}
[[phase]]
duration_s = {play}
"""+(f"[[phase]]\nduration_s = {idle}\ntx_per_s = 0\nedits_per_s = 0\n" if idle else '')+''.join(f'[[fault]]\nat_s = {t}\naction = "{E("FAULT")}"\nrole = "{r}"\npick = "leader"\nfor_s = 2\n' for t in range(3,play-3,6) for r in('log','ledger') if E('FAULT')))
p=subprocess.Popen(['timeout','200',b,'bench',d+'.toml','--dir',d,'--base-port',E('PORT','1100')]+(sys.argv[8:] or ['--verifiers','1']),stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
out=[];go=threading.Event()
def rd():
    for l in p.stdout:
        out.append(l)
        if re.search('(?i)playing',l): go.set()
    go.set()
threading.Thread(target=rd).start(); go.wait(); t0=time.time()
pids={}
for c in glob.glob('/proc/[0-9]*/cmdline'):
    try: s=open(c).read()
    except OSError: continue
    m=re.search(re.escape(d)+r'/\S*?((ledger|log|rpc|builder|verifier|prover)[-\w]*)',s)
    if m and '\0node\0' in s: pids[int(c.split('/')[2])]=(m[2],m[1])
roles=('ledger','log','rpc','builder','verifier','prover')
def metrics():
    r=collections.Counter()
    for role,name in pids.values():
        if role not in('ledger','log'): continue
        port=re.search(r'ops\w* = "([^"]+)"',open(f'{d}/nodes/{name}/config.toml').read())[1]
        t=urllib.request.urlopen(f'http://{port}/metrics').read().decode()
        for k in('raft_applied_index','raft_read_rounds_total','raft_sync_seconds_count','raft_sync_seconds_sum'):
            for v in re.findall(r'(?m)^kestrel_'+k+r'\S* (\S+)',t): r[role,k]+=float(v)
    return r
def snap():
    r={}
    for pid,(role,name) in pids.items():
        r[role,'ALL',pid]=(time.clock_gettime_ns((~pid<<3)|2),0)
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try: s=open(t+'/schedstat').read().split(); r[role,re.sub(r'-?\d+$','',open(t+'/comm').read().strip()),t]=(int(s[0]),int(s[2]))
            except OSError: pass
    return time.time(),r
def window(title,a,z):
    time.sleep(max(0,t0+a-time.time())); M=metrics(); ta,A=snap()
    P=[subprocess.Popen(['perf','record','-q']+E('PERF','-F 1999 -e cpu-clock').split()+['-o',f'/tmp/replicas/{title}-{r}.perf','-p',','.join(str(k) for k,v in pids.items() if v[0]==r),'--','sleep',str(z-a)]) for r in E('PR','ledger log').split() if mode=='perf']
    time.sleep(max(0,t0+z-time.time())); tz,Z=snap(); dt=tz-ta; M=metrics()-M
    T=collections.defaultdict(lambda:[0,0])
    for k,v in Z.items():
        o=A.get(k,(0,0)); T[k[:2]][0]+=(v[0]-o[0])/dt/1e6; T[k[:2]][1]+=(v[1]-o[1])/dt
        if k[1]!='ALL': T[k[0],'ALL'][1]+=(v[1]-o[1])/dt
    pss=sum(int(re.search(r'Pss: +(\d+)',open(f'/proc/{pid}/smaps_rollup').read())[1]) for pid in pids)/2**20 if E('PSS') else 0
    print(title,' '.join(f"{r[:3]} {T[r,'ALL'][0]:.0f}" for r in roles),f"all {sum(T[r,'ALL'][0] for r in roles):.0f} pss {pss:.1f} sw {T['ledger','ALL'][1]:.0f}+{T['log','ALL'][1]:.0f}",'ent',*(f"{M[r,'raft_applied_index']/5/dt:.0f}" for r in roles[:2]),f"rd {M['ledger','raft_read_rounds_total']/dt:.0f} sync {M['log','raft_sync_seconds_sum']*1e3/max(1,M['log','raft_sync_seconds_count']):.1f}")
    if E('V'):
        V=E('V').split(',')
        for pid,(role,name) in sorted(pids.items(),key=lambda x:x[1]):
            U=collections.defaultdict(lambda:[0,0])
            for k,v in Z.items():
                if f'/proc/{pid}/' in str(k[2]) or k[2]==pid:
                    o=A.get(k,(0,0));U[k[1]][0]+=(v[0]-o[0])/dt/1e6;U[k[1]][1]+=(v[1]-o[1])/dt
            if role in E('R','ledger log'): print('  ',name,V[(ord(name[-1])-48)%len(V)][-12:].ljust(4),*(f'{k[:6]} {U[k][0]:.1f}/{U[k][1]:.0f}' for k in('ALL','group','apply','raft-log','tokio-rt-worker','banks','kestrel') if k in U),*re.findall(r'(?:Pss|AnonHugePages|FilePmdMapped): +(\d*)\d\d\d kB',open(f'/proc/{pid}/smaps_rollup').read()))
    if mode!='q':
        for r in roles if mode!='t' else roles[:2]: print('  ',r,' '.join(f"{k[1][:9]} {v[0]:.0f}/{v[1]:.0f}" for k,v in sorted(T.items(),key=lambda x:-x[1][0]) if k[0]==r and k[1]!='ALL' and v[0]>=.5))
try:
    if not E('FAULT'): window('loaded',int(E('FROM',3)),play-.5)
    if idle: window('idle',play+int(E('PROOF',2))+3,play+idle-.5)
except Exception as e: print(repr(e))
p.wait(); o=''.join(out); open('/tmp/replicas/last.txt','w').write(o)
f=lambda k:'/'.join((re.findall(k+r' +\d+ +([\d.]+) m?s +([\d.]+) m?s +([\d.]+)',o) or [('?',)])[0][:3 if E('FAULT') else 2])
print(E('N',''),'acc',f('to accepted'),'edit',f('  answered'),'seal',f('  sealing'),*re.findall(r'floor (\S+)',o),*(re.findall(r'(?m)^  (\w\w\w)\w* +[\d.]+ +([\d.]+) +\d+(?: +\d+)? *$',o)+re.findall(r'\d+ turned away',o) if E('US') else []),*(re.findall('Elections: (.*)',o) if E('FAULT') else []),'' if p.returncode==0 else 'FAIL '+o[-200:])
shutil.rmtree(d,ignore_errors=True); os.remove(d+'.toml')
