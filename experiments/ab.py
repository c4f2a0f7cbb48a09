#!/usr/bin/env python3
# ab.py BIN A B [runs] [idle]: two followers of each group run A and two B, then swapped
import sys,os,subprocess,re,collections
T='/tmp/replicas/';bin,a,b=sys.argv[1:4];runs=int((sys.argv[4:]or[2])[0]);idle=(sys.argv[5:]or['0'])[0]
f=lambda x:T+x if len(x)>2 and os.path.exists(T+x) else x
R=collections.defaultdict(list)
for i in range(runs):
    o=[0,None,1,1,0] if i%2 else [1,None,0,0,1]
    out=subprocess.run([T+'m.py',T+bin,'1500','2','40000','9',idle,'q'],env=dict(os.environ,V=','.join('-' if k is None else f((a,b)[k]) for k in o),LD_PRELOAD=T+'shim.so',D=T[:-1],FROM='2'),capture_output=True,text=True).stdout
    S=collections.defaultdict(lambda:[0,0]);G=collections.defaultdict(dict)
    for l in out.split('\n'):
        if l[:4] in('load','idle'):w=l[:4]
        if (m:=re.match(r'   (\w+)-(\d)',l)):
            k=o[int(m[2])%5]
            for t,c,s in re.findall(r'(\S+) ([\d.]+)/(\d+)',l):
                if t=='group':G[w,m[1]][m[2]]=float(c)
                if k is not None: S[w,m[1],t][k]+=float(c);S[w,m[1],'sw'][k]+=int(s)
    for k,(x,y) in S.items():
        g=G[k[:2]];R[k].append(y/x if max(g,key=g.get)=='1' and x else float('nan'))
    if 'FAIL' in out:print(out[-300:])
print('==',b,'over',a)
for g in sorted({k[:2] for k in R}):print(*g,'|',*(f"{k[2]} "+'/'.join(f'{x:.2f}' for x in v) for k,v in R.items() if k[:2]==g and k[2] not in('kestre','raft-l')))
